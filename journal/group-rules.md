# A group's identity and its retention

## The problem

Seven scripts in `../shared/faults/datasets` showed two kinds of fault in 0.3.0.

- A group's handle was its name. After a rename, one commit wrote the old run's cells and published the new run's
  step. Arrays had ids, but `to_upwell`, xarray and pickles turned their handles back into names.
- Retention was a list of arrays, fixed at the call, and cycles were ordered by the digits in their names. So a later
  variable never expired, `18z_20270105` counted as newer than `00z_20270107`, and members passed for cycles.

## References

| Option | Verdict |
| --- | --- |
| An id beside the name in every call and edit | Not built. It changes about twenty signatures in three languages, and every new caller can forget it. |
| The client looks the id up, uses the name, and adds a guard to the commit | Not built. It costs a round trip and a retry loop, and reads need a check of their own. |
| A reference, `NAME//@ID[/PATH]`, that is taken wherever a name is | Chosen. |

No name has an empty part, so no name can be taken for a reference. One function, `Resolve`, is called in two places:
the log's editor, and the node's answer to `Describe`. A handle of C or Python holds the reference where it held the
name, and a URL carries it unchanged. On the wire the id travels beside the plain name, so a node of 0.3.0 still
answers, by the name.

The id is an attribute that only the log sets. So renames, snapshots, the history, digests and listings carry it with
no code of their own. Groups that exist get theirs with the first batch of level 4. A handle that was opened before
that goes by its name for life.

`to_upwell(data, group, mode="w")` moves that one handle on to the new dataset. Leaving it dead would have broken
programs that follow 0.3.0's manual, and its user cannot mean anything else.

## Windows

The group's attribute now holds the window's length and dimension. At the end of each commit, the log gives the window
to the arrays that have come under it, and takes it from those that have left. Arrays keep their own count, so expiry
itself is as it was, and costs a publish nothing more.

Deciding at each publish which arrays are labels would have parsed every attribute of the group on every node. So it is
decided when an array joins, and again when attributes change, since Fortran makes `time_bnds` before it can say what
it is. `StepLabels` is thereby a rule of the log, and a change to it needs a level.

A window that 0.3.0 set covers nothing new. That command had said that it would not.

## Cycles

The design puts their order in the log, but dates are cells, and the log sees no cells.

| Option | Verdict |
| --- | --- |
| Parse the names better | `run98`, `run99`, `run00` have no dates, and `05-01-2027` has two. |
| Take the origin in the coordinate's `units` | It is the same in all cycles that count from a fixed epoch. |
| Clients store each cycle's date for the log to sort | A stored date goes stale when a cycle is run again, so all would have to be read anyway. |
| The log notes that a cycle has begun, and the client that committed reads the dates and deletes | Chosen. It is in `Cluster::Commit`, so every language has it. |

The deletion is no longer in the same commit, but it is done when the call returns. If the client dies in between, the
note stays for the next. A client asks for notes only after a rename, a commit of tickets, or its first publish of an
array, and in a collective write only rank 0 asks. Clients of 0.3.0 never ask, so they delete nothing.

Dates give only a partial order. A cycle that is being prepared may have a coordinate of zeros, and a name's day may
lie before yesterday's first step. So times count only once a step is published, times are never compared with names,
and a cycle goes only if N others are plainly newer.

Measured on two local nodes, at a load average of 40 to 50 on 32 cores, in ms. Five cycles each, and for later steps the
median of 200:

| | 0.3.0 | Reading one cycle at a time | 16 at a time |
| --- | --- | --- | --- |
| A cycle's first step, with 10 kept | 18–35 | 63–83 | 38–54 |
| The same, with 300 kept | 28–41 | 987–1,197 | 280–449 |
| A later step | 19.7 | 23.3 | 18.7 |

The first step of a cycle pays about 1 ms for each cycle that is kept. Of an ensemble, one member is read.
