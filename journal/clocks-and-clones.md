# Narrowing the stale reads after stopped clocks and clones

## The problem

[A proof](bugs/paused-notaries-confirm-old-cells.md#what-is-left) shows that no rule helps if a reader and all whom it asks stand still, and see nothing of it afterwards. We had taken that for the end. But most real pauses and clones leave a trace, and three ways to use one had not been tried.

## The options

| Option | Verdict |
| --- | --- |
| Silence a notary whose wall clock jumps against its boot clock | Built. A restored container finds the jump at once, and so does a virtual machine whose hypervisor sets the time on waking. One that waits for NTP finds it too late. |
| Put the hardware's identity into a notary's `home` | Built. A clone of a whole disk at the same address then no longer passes for a reboot, so clones of half of a bench are not enough. |
| Use the virtual machine's generation id | Linux takes it to reseed its random numbers, and as far as we know shows it in no file. |
| Use only the DMI UUID | Only root can read it, and nodes should not run as root. So the identity also has the board's tag, which is the instance's id on EC2, and the permanent addresses of the network cards. |
| Offer reads that always ask etcd | Not built. It cost 30 times the main job's wait when it was the only way, so it could not be the default. And `recover` or clones outlive etcd's members in the same way. |

`PauseWatch` notes when it first sees the wall clock more than 250 ms further ahead, and whatever began before that counts for nothing. Our first plan was a second deadline by the wall clock.
But a barrier's answer may wait in a socket through the pause, and would then renew both deadlines.

The same watch makes a node check the archive before it believes etcd. That narrows the other stale read, by a node that was paused while etcd was put back.

## What it costs

A step of the clock forwards silences the notaries until their next barrier, which is about 125 ms, and costs each node one look at the archive. Each datagram reads two more clocks, which was not timed.
A machine whose network card was changed in a power cut counts as a clone. If another seat stays away too, overwrites then need `drain --dead`.

At first that also held for every seat that 0.7.0 had taken, so a power cut that brought up the new release stopped overwrites. A tester, which was a model, found it. A `home` without hardware is now accepted too.

## The check

Each rule has a story in the simulator that fails without it: `WholePanel.FalseWordsAboutAllWhoseWallClocksRunOn…`, `WholePanel.ClonesOfWholeDisksOnOtherHardware…` and `OldLogAndPause.NorDoesOneWhoseWallClockAlone…`. No real hypervisor was tried.

The stories of the notaries had run only on a panel of one bench since spares came. They now also run on the default panel, with a reader that hears no spare where the story needs a bench. That showed no new fault.

## What is left

Seats whose wall clocks stand still too, clones that have their originals' hardware addresses, and clones of a whole bench whose originals' clocks all stand still. The proof covers the first two.
The last could be refused, but then a cluster whose containers all come back elsewhere would need an operator.
