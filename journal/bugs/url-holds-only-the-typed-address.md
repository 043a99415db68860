# A URL from `cluster.url` holds only the address that was typed (open)

**Found by** a tester, which was a model, while reading the code behind `open_dataset_dies_with_its_first_node`.

**How it shows.** A program connects to one node, and hands `cluster.url(name)` to another process. If that node is down, the other process gets `Unavailable`, though the cluster is well. Nothing is lost or read wrongly.

**Cause.** The URL is made of the address that `connect` was given, and not of the nodes that the client has learned of since.

**Why it is open.** No fix has been tried. A URL that listed the known nodes would change as the cluster does, and programs may compare or store URLs.
Connecting with several nodes' addresses avoids it.

**Test.** `test_a_url_outlasts_the_node_that_was_named` in `tests/cluster/test_known_issues_of_urls.py`, which is expected to fail.
