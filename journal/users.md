# Users live in the log, and members give receipts

## The problem

In 0.1.0 an analyst needed the writer's token to save anything, and could then delete the forecast
unseen. A reader's token released anyone's unnamed snapshot, and each of its refused commits was logged.
Nodes called each other with the admin's token, and a commit's acknowledgements were the writer's own word.

## Users

Adding and revoking a user are edits of a change, and not records of their own. The first plan had
records, and needed a tombstone for each revoked token, since a delayed repeat of the add would have
brought the user back. A change already has an id, is judged once, makes the next checkpoint due, and is
acknowledged only when every member has applied it or lost its lease. The last point is all that
revocation needs: a node that holds a lease knows of it.

The log checks rights as it applies a change, so a rename or a revocation that overtakes a commit counts.
A write of cells carries only the number of its user's grant, and nothing for a role.

Datasets are built under `.staging` and then renamed. The first version forgot that, so no user could
call `to_upwell`. A staging area for each user would have needed a call that tells a client its name. A
mirror of the target's path would have left empty groups behind. So the attempt's name ends with its
target, and it has the target's rights.

## Receipts

| Option | Why not |
| --- | --- |
| Members tell the committer directly | One more message for each piece in a step's burst, and state on the committer. |
| A MAC for each shard and member | A member gets a shard's pieces in several messages, and cannot know that it has them all. |
| A sum of one MAC for each piece, in the clear | It cannot also bind the position of staging. Differences between sums give that term away. |
| That sum and the position, in one encrypted block | Chosen. |

Binding the position matters because the horizon frees pieces by it. For the same reason, a client can no
longer tell members to free its pieces: it could then have committed them with receipts that were no longer
true. It has the log refuse the id instead.

## Floods

Keeping refusals out of the log is not enough, since a valid edit can be repeated too. A fixed rate for
each client would either slow a large import or let fifty clients fill the log. The rule is that of shared
buffers in switches: a client may hold no more than is still free. It goes by client first and by user only
in part, because the model and a flooder may share a token. A slowed client is told when to come back, since
holding its large requests would use up the room that the node keeps for running ones.

## Revocations and recovery

`recover` first brought the users back as they were at its point, and so undid later revocations.

| Option | Why not |
| --- | --- |
| A revocation waits until the archive has it | It could not finish during an outage of the archive, and an earlier backup still lacks it. |
| Nodes note revocations on their disks | A backup is restored when those may be gone too. |
| A recovery removes all users | Everyone would need new credentials, on the day of a disaster. |
| A recovery suspends all users, until an admin resumes them | Chosen. It needs nothing but the point itself. |
