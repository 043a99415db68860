# The stall of 2.19% at `ded0d19`

Three runs of the main job at `ded0d19`, with the seeds 811 to 813, stalled 0.075%, 2.19% and 0.47%. Their machine waited longer than usual for its host's processors.

The same seeds were run again at `5e7c3ae`, which has all of `ded0d19` and still had leases by default. They stalled 0.070 to 0.077%, and the longest read took 94 ms. So
no read hung there. The two bad runs kept no record of single reads, so their busy host is the likely cause, and not a proven one.
