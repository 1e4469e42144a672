# Node faults in cells at full load

With [ten cells at 3M actions/s](growing-a-fleet.md#ten-cells-with-automatic-balancing), the two cells that had two faults each had a p99 of 7.0 and 8.5 s.

**The question for several machines:** does one such cell, with 600 clusters and 300,000 actions/s, show the same when a node fails every 45 s, and what do its nodes do meanwhile?
A small cell on one machine does not: its checkpoint has 13 MB, and its p99 is 41 ms. A cell at full size needs 24 cores and its generators 12.

**The second question:** one cell has a p99 of 174 ms, so the seconds come from the fleet. Do three cells show them, with moves off a leader that has four of its eight CPUs?

**The third question:** does a restarted node of such a cell become ready sooner if its replay detaches no clusters? One loaded machine could not write a log of that shape.

**The fourth question** is that of the earlier run: do ten cells keep a p99 of 250 ms, and each of them 3 s, while nodes fail? Fewer cells cannot show the directory and the balancing with 6,000 clusters.
