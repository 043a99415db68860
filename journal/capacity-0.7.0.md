# Capacity after the first speed work

These ran in turn, 2028dc99 (0.6.0) and 89bf74ec, on 32 idle AMD EPYC cores, with seeds 1, 2 and 3. They are `forecast` at `real` with TLS, 64 job processes, files in memory
and an archive in proportion to the jobs, for 21 s each. No value was wrong, and no call failed. All changes were timed together.

| Jobs | Stall of 0.6.0, % | Now | GB/s of 0.6.0 | Now | Median step of 0.6.0, ms | Now |
| --- | --- | --- | --- | --- | --- | --- |
| 768 | 2.3, 0.43, 0.62 | 0.29, 0.26, 0.28 | 5.0, 4.6, 4.8 | 4.9, 4.6, 4.8 | 492, 318, 240 | 194, 156, 156 |
| 1,152 | 35, 23, 34 | 5.4, 4.4, 12 | 5.3, 6.0, 5.5 | 7.2, 6.9, 6.8 | 1,089, 1,554, 1,694 | 777, 406, 1,505 |
| 1,536 | 56, 53, 56 | 42, 40, 46 | 5.0, 5.5, 5.4 | 6.6, 6.7, 6.3 | 1,118, 1,581, 2,398 | 2,303, 2,351, 2,410 |
| 2,112 | 71, 70, 72 | 63, 64, 64 | 4.6, 4.9, 4.9 | 6.5, 5.9, 6.1 | 1,327, 1,653, 3,102 | 2,335, 1,994, 2,665 |

**Twice the jobs is missed.** The most jobs that stall at most 1% is just under 768 for 0.6.0, and between 768 and 1,152 now. The cores are what runs out.
At 768 jobs a byte costs 3.42, 3.41 and 3.38 ns at both ends, against 4.78, 4.39 and 4.42. Twice the jobs needs about 2.2, and bare TLS takes under 1. Far past the knee, steps are slower than before.

Behind a disk of 400 MB/s at four times the pace, it stalled 1.9, **18** and 1.3%, against a target of 1%. 0.6.0 stalled 72% in its one run, with the first seed. The run of 18% is unexplained.
