# Where the documents of 0.3.0 contradicted the brief, or each other

A model listed 30 such places. This is what became of each.

| | Subject | Outcome |
| --- | --- | --- |
| 1 | Two copies | No bug. The brief asks for an archive that holds the only durable copy of archived cells. |
| 2, 3 | Stale reads after a pause | Fixed: leases are off by default. |
| 4 | Torn reads | Open for `/zarr`, and in the known issues. One read is one version. A dataset is many reads, and `atomic=False` asks for many writes. |
| 5 | Fresh reads | No bug. A variable that xarray has loaded is the result of an earlier read. |
| 6 | A changed source | No wrong value. A cached chunk gives the cells that were attached, and the source can no longer give them, so the read then fails. |
| 7 | Two copies on one machine during an upgrade from 0.2.0 | Open. `status` does not call that safe, and the copies move apart once the upgrade is done. |
| 8 | Falsely safe | Fixed for tmpfs. Nothing can know of damage that it has not read, and the definition of `safe` says so. |
| 9 | A rolled-back etcd | See the files `bug-*` on rollbacks. |
| 10 | Waiting for a mirror | No request waits. The old owner serves until the new one has its cache. |
| 11 | Scale | The README says at what size the code was tried. 48 TB never was. |
| 12 | Shuffled reads | They cannot be foreseen, unless the job declares them. A matter of speed. |
| 13 | A failed call has changed nothing | The page now names Ctrl-C and work of several commits beside the rule. |
| 14 | Collective outcomes | The page on cycles now names `OutcomeUnknown`. |
| 15 | Both nodes of a shard down | Reads wait, then fail, and the chunks are listed. Both pages say so. |
| 16 | Touched sources | Fixed: `attach` waits for checksums. |
| 17 | The right to attach | The header was wrong. |
| 18 | Integer sums | The page now says that C++ gets the exact ones. |
| 19 | Never fill | Open for GDAL with no server, and in the known issues. |
| 20 | Slow nodes | A slow processor that is always wanted counts as busy, and the table of failures says so. It makes calls slower, and no answer wrong. |
| 21, 22 | Leases | The pages describe the default, which has none, and say what waits with them. |
| 23 | Memory beyond `memory` | One is the limit, and the other advice with a margin. |
| 24 | Refused at once | The page of limits now sets load apart, and has the limit on points. |
| 25 | Tokens | Every client has one. The page on overload was wrong. `ConnectOptions::token` is for services, and is not pickled. |
| 26 | Slurm | The page names the three machines, and what a job without its flush does to users. |
| 27 | Upgrades | The page on operations has the condition. The changelog of 0.2.0 stays as it was released. |
| 28 | Sharing an etcd | Clusters may. Other programs should not, and the setting says so. |
| 29 | Priorities | "Never" was wrong. |
| 30 | Archive objects | The rule now names its one exception. |
