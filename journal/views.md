# A forecast as one dataset

## The problem

A model that tried Upwell as a forecasting centre would found that `open_dataset` on the group of its cycles was empty. Joining 30 cycles of 31 members and 10 variables
by hand took it 23 s. That forecast is 12,090 arrays, with their coordinates.

## Live cells, or a snapshot

A view could hold a snapshot for as long as it is open. Then nothing could expire or restart under it, and every read would be of one version for free. That was
not built. A notebook left open would keep every expired cycle stored. A dask graph that outlived its dataset would fail. Reads of a snapshot are not spread over helper
nodes, so a crowd on the newest step would meet one owner. And a view would miss an overwrite that a plain dataset sees. A user who wants this opens `group.snapshot()`.

So a view reads live cells, and notices restarts as a dataset with `published=True` does. An expired cycle is an error and not NaN, because an ensemble mean would otherwise change in silence.

## One read across members

Independent reads of 31 arrays would show half of a transaction that overwrites them all. But every answer of a node says between which versions its cells held, and
a read of one array uses that to find one version. `JointRead` does the same over many arrays, and asks again only those whose answers end too early. It needed no change to the nodes or the wire.

The read-ahead of a handle cannot see a sweep along `member` or `init`, where each array is read once. It would also make up to six opening guesses for each of those arrays. So a view learns
strides in its own indices, and fetches whole joint reads ahead. The notaries then confirm each array.

## One form for xarray, files and servers

A view describes each variable as a file would: a type, attributes and cells. xarray decodes that as it does a stored array. For `export` and `serve`, the view poses as a stored
group of a snapshot, so neither has code of its own for it.

An address of `serve` never shows two versions, but each published step changes the best series, and each expiry shifts `init`. An address with a digest of the view would have ended at every step
of a running model. So the server takes a snapshot for `/current`, and keeps it for an hour.

## Rules that could have gone otherwise

- `"best"` takes all members of a time from one cycle. Choosing for each member alone shows new steps sooner, but its spread would mix two forecasts.
- A static field gets the dimensions of its parts. Showing it once needs a comparison of all its copies, and members may perturb it.
- A curvilinear grid of 1442 × 1021 doubles in each of 930 parts is 22 GB. So a large coordinate is compared where a variable is read, and not at the opening.
- Hour 25 of one cycle and hour 1 of the next differ when each is a `float32` of days. A float that is as near to a whole second as its type can come is taken for that second.
- The calendars `standard` and `proleptic_gregorian` may be mixed, since they count the same days. At first a cycle's name was read in the second for both, which gave a cycle of the year 850 a first lead of four days.

## Tests

`test_views_at_random.py` compares views with xarray's own `concat` of the parts. `JointReads.AreNeverTornOrStale` makes 3,200 reads in the simulator beside a writer, and kills a node. Without the alignment of versions,
57 of them were torn. With the notaries' answer ignored, 434 were stale.

A model that tested history found that a view gave fill for a step which a revert had unpublished. The guard had looked only for withdrawn steps. It now asks which steps are still published.

## Speed

These are from one run of `./run scorecard 'interfaces/views/*'`, without its comparison with the last release, on four cores of a machine whose load was 90 to 195. So they are only hints. Every answer was checked.
Each entry is Upwell's time in ms, and then the best peer's. The peer has the finished cube as one Zarr store in memory, so it joins nothing. The first three sizes have 10 variables of 8 steps of 8 × 16 cells.

| Cycles × members | 3 × 5 | 30 × 31 | 300 × 31 | 3 × 31, one variable of 180 × 360 |
| --- | --- | --- | --- | --- |
| Open the cube | 34, 17 | 484, 13 | 9,869, 22 | 72, 23 |
| Open the best series | 30, 20 | 847, 20 | 9,054, 26 | 74, 16 |
| A slice across members | 1.3, 0.2 | 3.4, 1.5 | 4.0, 1.7 | 11, 31 |
| The same in a sweep with no pause | 1.3, 0.5 | 5.2, 1.8 | 4.2, 2.2 | 12, 37 |
| One place in all parts | 2.0, 1.0 | 41, 18 | 723, 302 | 14, 140 |
| dask's mean of the members | 9, 8 | 72, 50 | 1,244, 467 | 483, 413 |
| An area mean | 3.0, 1.9 | 40, 29 | 532, 481 | 153, 415 |
| Export the newest cycle | 146, 164 | 1,783, 178 | 22,555, 259 | 639, 294 |
| The first served map | 147, 18 | 2,601, 26 | 21,267, 21 | 245, 18 |

The worst gap is the opening, which grows with the number of arrays. Two changes were made for speed, and judged by single profiles at 30 × 31.

- Asking the client for each part's published steps took 196 ms, mostly to copy descriptions of arrays. Parts that are alike now share the answer, which takes 43 ms.
- With a scale for each array, a slice across members took 6.5 to 8 ms, since xarray was asked to unpack each piece. It now takes 2.2 to 2.7 ms.

What is left:

- The listing is now over a third of an opening. A quarter of the client's time for it goes to the digest and the counts of dimensions in `Catalog::Put`, which no client uses.
  Only a summary made by the nodes would stop the opening from growing with the forecast.
- An export lists the forecast three times, and each worker of `serve` opens the view for itself.
- A joint read sends one request for each array. For tiny pieces, fetching ahead only adds work unless the reader pauses.
