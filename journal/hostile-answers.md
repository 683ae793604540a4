# Answers that cost too much, and text that is not text

A host could answer one query for its routes so that a control server allocated gigabytes, and could put escape codes in text that reached an operator's terminal.
A server now refuses a table that is larger than the cluster's own state allows, and all text is made printable as its message is decoded.
The worst answer went from 4,346 MiB allocated to 61 MiB.

## Memory

`go test ./internal/control -run Bounded -v` prints what the process allocates for one request or session:

| Sent | Before, MiB | Now, MiB | What stops it |
|---|--:|--:|---|
| A host: 8 million routes, in 32 MB | 4,346 | 61 | the count is compared with the intent |
| A host: a million VMs | 398 | 6 | 65,536 at most |
| A host: a million events | 327 | 3 | 65,536 at most, and the caller asks again |
| An honest host, 131,072 routes behind | 70 | 70 | it is served |
| A reflector that was removed: one list of 16 million seqs | 804 | 0 | a first frame is 64 KB at most |
| A reflector: the same list | 1,382 | 16 | 2 million items in a message |
| A reflector: 30 lists that add up | 1,790 | 237 | 2 million seqs in a session |

The limits on frames were there already, and did not help: a route is 4 bytes in the frame and about 550 on its way to JSON.

| Option for the routes | |
|---|---|
| A smaller frame | An honest table would outgrow any size that is safe. Not built |
| Write the JSON as a stream | The server would be safe, and would pass a gigabyte to the console or to `perch`. Not built |
| **Compare with the intent** | Chosen. The limit grows with the cluster, and a host cannot raise it |

An honest host may hold routes that are long gone, and a stuck host is the one that an operator looks into. So the limit allows one entry for each change in the history.
A host that is stuck further back than that, in a cluster that has shrunk as much, gets 502; its summary still works.

A reflector also lets only a query for the whole table be answered with more than 4 MB. Before, any query would do, and each 32 MB went ahead of its reports to the control server.

## Text

A node's text came in three ways: the name of the reflector that feeds a host, the reason for ending a session, and the zone of an IPv6 address.
Names in certificates and rosters are checked when they are issued. The console sets text and never HTML.

To quote at each place that prints would leave the next such place open. So `wire` cleans every string that it reads. `perch` also filters its reports and errors, because not all that it prints comes through `wire`:
`perch join` quoted the status line of whatever answered at the server's address, before any certificate was checked (`TestEscapeCodesDoNotReachTheOperator`).

I first cut every string to 2 KB in the decoder. Three tests of `session` use a string as their large payload, and failed. The two places that keep such text now cut it themselves.
