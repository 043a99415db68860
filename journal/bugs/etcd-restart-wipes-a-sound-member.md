# Every restart of an etcd member wiped it

**Found** on 0.3.0 by a tester, which was a model (`upgrade/etcd_restart_and_one_failure_lose_writes`,
`upgrade/etcd_rolling_restart_stops_for_good`).

**How it showed.** One machine failed while another's member was being restarted, and only `recover` was left. A pause of
3 s during a rolling restart left two members marked as empty, and they waited for ever.

**Cause.** A member cannot tell an old disk from a lagging one, so it always gave up its identity and deleted its log before
it had a new one. `status` counted it as soon as it was promoted, while it was still marked as empty.

**Fix.** An old disk is only dangerous while an entry that it has forgotten lies on a minority. Once every other running
member has committed a write since this one stopped, none does. So after those writes the member starts with its own log and
identity, in `src/etcd/rejoin.cpp`, for both `up` and `upwell etcd`.

- The leader hands over first. A leader remembers how far each follower had come, and a follower with less panics, or
  commits entries of its own that were overruled.
- The member catches up on a port that no node knows. So `status` counts it only when nothing is left to do.
- Its keys are then compared with another member's by `hashkv`, since Raft cannot tell two histories apart that went on from one
  copy.
- Only a member with no usable data takes a new identity. It loses its mark as soon as it is promoted, and from then on it no
  longer gives up when another member stops.

**Rejected, by reasoning.** Adding the learner before removing the member only moves the window: etcd has no joint
consensus, so four voters of which one is stopped cannot lose another either.

**Cost.** Each restart changes etcd's leader once, and has two members hash their keys. It no longer copies the whole log.

**Tests.** `tests/cluster/test_etcd_restarts.py` kills and pauses a member after every call that it makes. The second script
looks for a call that no longer exists, so it now passes without pausing anything, and those tests stand in for it. In
`test_up.py`, the member with an old disk is now expected to keep its identity.
