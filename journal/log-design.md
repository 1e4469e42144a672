# The log

The target is 200 MB/s of synced appends on a node: 2M actions/s at 60 bytes, with headroom.

## One sequence of segments for all groups

A file for each group would let their syncs overlap. One sequence was chosen, on paper, for what else it makes simple:

- One `fdatasync` serves every group, which matters more at the reference load than bandwidth does.
- One record count describes the whole disk, and serves as the restart proof.
- Any prefix of the log is a state that the node once had. Damage is therefore the same case as an old disk, and needs no
  repair protocol of its own.
- Checkpoints cover all groups at once, so whole segments become deletable together.

The cost is that a control entry waits for the tenant data in its frame.

`go test -bench SyncedAppend ./internal/wal`, two runs on an AMD EPYC (32 vCPUs) whose disk and CPUs were shared:

| Writers that each wait for their sync | Result |
|---|---|
| 1, with 4 KiB | 0.9 and 1.0 ms an append |
| 60, with 4 KiB | 125 MB/s in both |
| 60, with 64 KiB | 278 and 361 MB/s |

## Details

**No truncation.** A segment is named after its first record and is read up to the next segment's name. A torn tail
and a failed write are both handled by starting a new segment, and a file is never written again after a failed sync.

**Corrupt entry data.** At first any damage cut the log. Two nodes with one flipped bit each would then both lose their
newest entries at the next power cut. Nearly all bytes are entry data, so each entry has its own checksum, and a corrupt
committed entry is treated as compacted when it is read. Votes and later entries are kept.

**Reads off the loop.** Raft reads its log synchronously, and the loop must not wait for the disk. For an evicted entry it
gets a placeholder of the right length. The data is read on a worker, under the catch-up rate limit, before the append is sent.

**Start-up.** A restarted node took 5 s to open 2 GiB of log, of the 20 s in which it should be ready. Four segments are now
read and verified at a time, into reused buffers. `go test -bench Open ./internal/wal` opens 1 GiB from the page cache;
three alternating runs on 6 shared vCPUs:

| | Time | Allocated |
|---|---|---|
| One segment at a time | 757, 781, 667 ms | 1.23 GB |
| Four at a time | 424, 622, 408 ms | 0.46 GB |
