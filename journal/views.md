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
