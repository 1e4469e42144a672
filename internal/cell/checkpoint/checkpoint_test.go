package checkpoint

import (
	"bytes"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/to-harbor/plimsoll/internal/base/kv"
	"github.com/to-harbor/plimsoll/internal/base/platform"
	"github.com/to-harbor/plimsoll/internal/base/platform/simulated"
	"github.com/to-harbor/plimsoll/internal/raftlog/replica"
)

func openDirectory(t testing.TB, disk vfs.FS) *Directory {
	directory, err := OpenDirectory(disk, "data/checkpoints")
	require.NoError(t, err)
	return directory
}

var testPositions = replica.Positions{Groups: []replica.Position{{Index: 7, Term: 2}, {Index: 9, Term: 2}}}

// stageFiles writes an empty file and a cluster's file of size random bytes.
func stageFiles(t testing.TB, directory *Directory, size int) *Writer {
	writer, err := directory.NewWriter(NewTableFS(directory.disk, nil))
	require.NoError(t, err)
	for index, path := range []string{"empty", GetClusterPath("eu")} {
		_, err := writer.WriteFile(path, func(output io.Writer) error {
			_, err := io.CopyN(output, rand.NewChaCha8([32]byte{}), int64(index*size))
			return err
		})
		require.NoError(t, err)
	}
	return writer
}

func commitCheckpoint(t testing.TB, directory *Directory, size int) *Checkpoint {
	committed, err := stageFiles(t, directory, size).Commit(Manifest{
		CreatedAt: simulated.Epoch, Positions: testPositions, Volume: Volume{ActionCount: 3, LogBytes: 4},
		Clusters: []Cluster{{Name: "eu", Group: 1, Step: 5, AddedIndex: 8, CoveredIndex: 9}},
	})
	require.NoError(t, err)
	return committed
}

func TestPowerLossKeepsExactlyTheCommittedCheckpoints(t *testing.T) {
	for seed := range uint64(20) {
		world := simulated.NewWorld(seed)
		machine := world.AddMachine("n1")
		directory := openDirectory(t, machine.Start().Disk)
		committed := commitCheckpoint(t, directory, 10_000)
		stageFiles(t, directory, 10_000)
		machine.CutPower()

		directory = openDirectory(t, machine.Start().Disk)
		require.Equal(t, []*Checkpoint{committed}, directory.List())
		require.NoError(t, directory.Verify(directory.Newest()))
		names, err := directory.disk.List(directory.path)
		require.NoError(t, err)
		require.Len(t, names, 1)

		machine.FlipBit(committed.Path)
		if directory = openDirectory(t, machine.Start().Disk); directory.Newest() != nil {
			require.ErrorIs(t, directory.Verify(directory.Newest()), ErrDamaged)
		}
		require.Empty(t, directory.List())
	}
}

func TestDownloadSurvivesALossyNetworkAndKeepsItsRate(t *testing.T) {
	for _, lossRate := range []float64{0, 0.15} {
		world := simulated.NewWorld(1)
		world.Network.LossRate, world.Network.DuplicateRate, world.Network.ReorderRate = lossRate, lossRate, lossRate
		world.Network.ReorderDelay = time.Second
		startTransfer := func(name, peer string) *Transfer {
			host := world.AddMachine(name).Start()
			host.Network.SetPeers(map[string]string{peer: peer})
			return NewTransfer(host, openDirectory(t, host.Disk), TransferOptions{
				BytesPerSecond: 10 * chunkBytes, RequestCheckpoint: func([]uint64) bool { return false },
			})
		}
		sender, receiver := startTransfer("sender", "receiver"), startTransfer("receiver", "sender")
		source := commitCheckpoint(t, sender.directory, 21*chunkBytes)

		var downloaded *Checkpoint
		receiver.Download(DownloadOptions{Peer: "sender", MinimumIndexes: []uint64{7}, Done: func(result *Checkpoint, err error) {
			require.NoError(t, err)
			downloaded = result
		}})
		require.True(t, world.RunUntil(time.Minute, func() bool { return downloaded != nil }))
		require.Greater(t, world.GetElapsed(), 1900*time.Millisecond)
		require.Equal(t, source.Manifest, downloaded.Manifest)
		require.NoError(t, receiver.directory.Verify(downloaded))
		require.True(t, sender.IsLeased(source))
	}
}

func TestDownloadCopiesStagedFilesAndKeepsOnlyThoseOfTheOffer(t *testing.T) {
	for delay := time.Duration(0); delay < 3*time.Second; delay += 170 * time.Millisecond {
		world := simulated.NewWorld(uint64(delay))
		world.Network.DuplicateRate, world.Network.ReorderRate, world.Network.ReorderDelay = 0.1, 0.1, 200*time.Millisecond
		startTransfer := func(name, peer string) *Transfer {
			host := world.AddMachine(name).Start()
			host.Network.SetPeers(map[string]string{peer: peer})
			return NewTransfer(host, openDirectory(t, host.Disk), TransferOptions{
				BytesPerSecond: 2 * chunkBytes, RequestCheckpoint: func([]uint64) bool { return true },
			})
		}
		sender, receiver := startTransfer("sender", "receiver"), startTransfer("receiver", "sender")
		abandoned := stageFiles(t, sender.directory, 3*chunkBytes)
		var downloaded *Checkpoint
		var sizes []int64
		receiver.Download(DownloadOptions{
			Peer: "sender", OnClusterFile: func(file File, _ string) { sizes = append(sizes, file.Size) },
			Done: func(result *Checkpoint, err error) {
				require.NoError(t, err)
				downloaded = result
			},
		})
		world.RunFor(delay)
		require.NoError(t, abandoned.Discard())
		writer := stageFiles(t, sender.directory, 2*chunkBytes+1)
		world.RunFor(4 * time.Second)
		require.Contains(t, sizes, int64(2*chunkBytes+1), "the file is copied before the checkpoint is complete")
		source, err := writer.Commit(Manifest{CreatedAt: simulated.Epoch, Positions: testPositions})
		require.NoError(t, err)
		sender.options.RequestCheckpoint = func([]uint64) bool { return false }
		require.True(t, world.RunUntil(time.Second, func() bool { return downloaded != nil }))
		require.Equal(t, source.Files, downloaded.Files)
		require.NoError(t, receiver.directory.Verify(downloaded))
	}
}

func TestArchiveRestoresOnlyIfIntact(t *testing.T) {
	directory := openDirectory(t, vfs.NewMem())
	source := commitCheckpoint(t, directory, 10_000)
	var archive bytes.Buffer
	require.NoError(t, directory.WriteArchive(&archive, source))
	flipped := bytes.Clone(archive.Bytes())
	flipped[len(flipped)/2] ^= 1

	target := openDirectory(t, vfs.NewMem())
	for _, invalid := range [][]byte{nil, []byte("text"), flipped, archive.Bytes()[:archive.Len()/2]} {
		_, err := target.RestoreArchive(bytes.NewReader(invalid), func(*Checkpoint) error { return nil })
		require.Error(t, err)
		_, err = VerifyArchive(bytes.NewReader(invalid))
		require.Error(t, err)
		names, err := target.disk.List(target.path)
		require.NoError(t, err)
		require.Empty(t, names)
	}
	restored, err := target.RestoreArchive(&archive, func(*Checkpoint) error { return nil })
	require.NoError(t, err)
	content, err := platform.ReadFile(target.disk, restored.Path+"/"+GetClusterPath("eu"))
	require.NoError(t, err)
	require.Len(t, content, 10_000)
}

func TestManifestCannotNameAFileOutsideTheCheckpoint(t *testing.T) {
	data, err := encodeManifest(&Manifest{Positions: testPositions, Files: []File{{Path: "../outside"}}})
	require.NoError(t, err)
	_, err = decodeManifest(data)
	require.ErrorIs(t, err, ErrDamaged)
}

func TestHistorySpansItsAgeWithFewCheckpoints(t *testing.T) {
	runFor := func(history History, minutes int) (kept []*Checkpoint) {
		for minute := range minutes {
			kept = append(kept, &Checkpoint{Manifest: Manifest{
				CreatedAt: simulated.Epoch.Add(time.Duration(minute) * time.Minute), Volume: Volume{LogBytes: int64(minute) * 100},
			}})
			expired := history.SelectExpired(kept)
			kept = slices.DeleteFunc(kept, func(candidate *Checkpoint) bool { return slices.Contains(expired, candidate) })
		}
		return kept
	}
	measureSpan := func(kept []*Checkpoint) time.Duration { return kept[len(kept)-1].CreatedAt.Sub(kept[0].CreatedAt) }
	for minutes := 30; minutes < 60; minutes++ {
		kept := runFor(History{Age: 15 * time.Minute, Bytes: 1 << 30}, minutes)
		require.LessOrEqual(t, len(kept), 6)
		require.InDelta(t, 17.5, measureSpan(kept).Minutes(), 2.5)
		require.LessOrEqual(t, measureSpan(runFor(History{Age: time.Hour, Bytes: 700}, minutes)), 7*time.Minute)
		require.Len(t, runFor(History{}, minutes), 1)
	}
}

func TestHistorySizeCountsTablesThatOnlyOlderCheckpointsHold(t *testing.T) {
	withTable := func(path string) *Checkpoint {
		return &Checkpoint{Manifest: Manifest{Files: []File{{Path: path, Size: 1000}}}}
	}
	history := History{Age: time.Hour, Bytes: 999}
	require.Empty(t, history.SelectExpired([]*Checkpoint{withTable("1.sst"), withTable("1.sst")}))
	require.Len(t, history.SelectExpired([]*Checkpoint{withTable("1.sst"), withTable("2.sst")}), 1)
}

func TestHistoryKeepsTheFirstCheckpointFromWhichAnExportCanStart(t *testing.T) {
	for _, unusable := range []Manifest{{legacyEncoding: []byte{1}}, {Files: []File{{Path: "verdicts/" + kv.MissingFileName}}}} {
		checkpoints := []*Checkpoint{{Manifest: unusable}, {}, {}, {}, {}}
		expired := History{Age: time.Hour, Bytes: 1 << 30}.SelectExpired(checkpoints)
		require.Len(t, expired, 1)
		require.Same(t, checkpoints[2], expired[0])
	}
}
