# `open_archive` failed in four ways

**Found** in 0.4.0 by testers, which were models. Each fix has a test in `tests/cluster/test_open_archive.py`.

| Script | Cause | Fix |
| --- | --- | --- |
| `archive_reads_only_a_series_first_bucket` | The view opened the bucket of each array's first file. | It opens any bucket when it first reads from it. Listing the buckets beforehand would read every manifest. A backup's report names a series' last file too. |
| `local_backup_needs_keys_for_s3` | It opened those buckets before it served anything. | The same. Only a read of cells in a bucket fails without keys. The first try reported that as a refusal by the source, which counts as a loss. |
| `archive_url_stays_dead_with_its_helper` | A helper that had ended was used again. | URLs and unpickled handles start another. A handle that was already open stays unavailable. |
| `moment_refuses_its_own_time` | Only `Z` was known as a zone. | Offsets and fractions of a second are taken. |

Two smaller faults went with them. `ls --archive` showed `>= 0 B`, because its request for sizes lacked the view's token. It now also waits
until the view's nodes own all shards. And `link/../backup` was shortened before the link was followed.

A backup's files still have mode 0600. Whoever reads them reads every array, so following the umask would widen who can, without a word.
