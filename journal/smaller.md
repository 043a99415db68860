# Making the code smaller

## The problem

`src/` and `python/` held 83,120 lines, and were to end the release at 0.2.0's 76,340. No line was to be squeezed,
and no documented feature dropped. This work removed 1,140 lines, so it missed that goal by far.

## What each change saved

| Change | Lines, about | Cost |
| --- | --- | --- |
| `UPWELL_LET` binds a result's value and passes on its failure, in place of a declaration and a check. | 580 | The name is not `const`, and its type is not written. It is less plumbing, but no less logic. |
| The build writes `_native.pyi`, which had repeated every binding by hand. | 235 | mypy needs a build first. The stub names no arguments, and wheels do not carry it. |
| `Cluster::State::Run` takes a task's arguments, so public calls need no lambdas. One parser of addresses, and one conversion from a number to a cell. | 95 | Empty items in a list of addresses are now passed over. The C interface also takes float16 for the times that it appends. |
| Two functions that nothing called, and unused includes. | 85 | |
| One way to ask all nodes, and no second copy of a file's heading. | 50 | |
| A transaction that owns its cells derives from the plain one, so methods are bound without wrappers. | 40 | |
| In Python, one reading of chunk lengths, one table of the units of time, and one list of the backend's options. | 55 | |

## What was looked at, and left

| Idea | Why not |
| --- | --- |
| Import as attach and a copy | Import takes files that the nodes cannot see or decode, which is why it exists. The two already share the scan, the series, the schema and the staging. |
| Unpacking in one language | The nodes unpack for reductions, the C interface and attached series. Python asks xarray, whose values are the reference, and the nodes need only what it has worked out. |
| One set of values and figures for both drivers | `upwell bench` must run without Python, and `replay.py` must drive other stores. So only the Python copy could go, which is about 120 lines outside `src/`. |
| `upwell up` running `upwell etcd` | About 100 lines. But a roll call replaces one member at every start, and old directories have peer ports of their own. |
| A simpler guard for the archive | Each of its checks answers a loss that a test or the simulator found. See [its entry](archive-owner.md). |
| Protobuf's JSON for the status | The build uses the lite runtime, which has no reflection, and the public structures are released. |
| Removing unused includes from headers | About 40 lines, but other files rely on them unseen, and the unity build hides that. |

A search for repeated runs of six lines found 97 pairs, and all but two were alike only in shape, such as lists of
constants. Among the program's symbols, three functions had no caller. vulture found nothing dead in Python.

All of `python/`, `api`, `cli`, `bench`, `recovery`, `report`, `web`, `config`, `local`, `etcd` and `client/catalog` was read, with
most of `host`. `tiers`, `grid`, `log` and most of `node` were only searched with those tools.

## What follows

The lines that remain belong to features. Reaching 76,340 means giving some up. The largest that stand alone are
`upwell serve`, with about 1,500 lines, and `upwell simulate`, with about 740.
