# Larger cuts for bulk writes

## Problem

A load of 253 million orders on 24 machines took 717 s, and 391 s with an earlier commit. It made 500 cuts a second instead of 270, because [the interval](cut-interval.md) counts entries and a bulk load has few: about
a thousand a second, of hundreds of rows each. So a cut had two entries, and each stage divided those among all partitions. Projector loops were 85 to 96% busy while 80 of 192 cores idled.

## Options

| Option | Verdict |
| --- | --- |
| Count bytes in the interval | It would only reach the ordinary maximum, 5 ms on eight nodes. It also delays large rows on an idle cluster |
| A longer interval while views lag | [Removed earlier](cluster-pacing.md), because transactions wait for cuts |
| **A longer interval while views lag and only bulk entries wait** | Built |
| That, with a backlog of 3 s and cuts of up to a second | No faster, and views are staler |

A shard reports how many entries of 4 KiB or more end its log. The controller gives such entries a cut after a quarter of the views' lag, or 250 ms at most. One smaller entry, or a request for a fresh cut,
restores the ordinary interval for that cut. So transactions never wait longer than before, and a load beside many of them gains nothing.

## Result

Eight machines of six cores loaded orders of 10 million products into 4 projector and 4 view partitions. A temporary switch changed the rule every 30 s within one load. The rate is what the client sent, at about 80 bytes per order.

| Rule | MB/s in each turn | Cuts/s |
| --- | --- | --- |
| By entries | 13.9; 12.4; 12.4 | 133; 125; 128 |
| A quarter of the lag | 18.3; 15.1; 16.7 | 42; 32; 42 |
| With a backlog of 3 s | 17.0; 17.1; 17.5 | 17; 4; 3 |

The gain is 22 to 35%, and includes what a turn inherits from the previous one's backlog. The machines were then bound by their CPUs, at about 135 us per order, of which
RocksDB's writes, flushes and compactions took 30%. With 10 million products a cut hardly combines changes of one aggregate, so we had overrated that effect.
