# A listing was too large

**Found** on 0.3.0 by a tester, which was a model.

**How it showed.** With 72 arrays of 500 kB of attributes, nobody could list the cluster or delete their group. With
25,000 long-named snapshots, no snapshot could be opened or released.

**Cause.** A listing was one message of at most 24 MiB, and a client found a snapshot by listing them all.

**Fix.** A client asks for pages of 8 MiB. Each names its catalog by digest, and the node keeps that catalog for a
minute, so all pages show one version. A node that lacks it starts again from the first page, and the client drops what
it had. A node of 0.3.0 ignores the request for pages, and a client of 0.3.0 makes none, so both work as they did. A
snapshot is looked up by its name. The list of users is still one message.

**Test.** `test_a_listing_that_passes_one_message_is_whole_and_of_one_version` and
`test_snapshots_whose_names_pass_one_message_can_be_listed_opened_and_released`. Both failed before. The first did not
until its arrays had different attributes, since equal ones compress.

**Cost.** A node keeps up to 64 earlier versions of the catalog, which share what has not changed.
