# On a site's own etcd, an old disk lost writes amid an upgrade

**Admitted** in [the design](../witnesses.md#a-sites-own-etcd), and reproduced in the simulator by a model.

**How it showed.** One of four nodes had been upgraded from 0.6.0. A commit was acknowledged, etcd went back, and `recover` lacked the commit.

**Cause.** Commits on such an etcd waited for a flush only from level 7 on, because a committer of 0.6.0 would leave readers waiting for its next regular checkpoint.

**Fix.** The rule now goes by the committer's release, and not by the level. An upgraded node on such an etcd also takes the lead from an old committer. It does so once for each, so a lead that is handed back for a good reason stays there.

**Cost.** Writes slow down with the first upgraded node, and not the last. That includes a cluster whose `upwell etcd` is too old to leave a report, until the first of those is restarted.
What an old committer acknowledges is as exposed as in 0.6.0, for example while no upgraded node is up. No real processes of 0.6.0 were tried.

**Test.** `EtcdOfASiteAmidAnUpgrade.LosesNoAcknowledgedWriteToAnOldDisk`.
