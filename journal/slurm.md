# A Slurm job that loses a machine

## The problem

Slurm ends a whole job when one of its machines fails, unless it has `--no-kill`. Writes that were
acknowledged but not archived then stayed on scratch disks. The script had never been run.

## What the manual and a real Slurm showed

The test runs Slurm 22.05 with each machine in namespaces of its own, and fails one by cutting its link
and ending its processes.

- `--no-kill` on the job does not reach its steps. Each `srun` needs it too.
- The script runs on one machine, whose failure Slurm survives but the script does not. So a deputy on
  another watches the job's list of machines. Watching a heartbeat file was rejected: a shared file
  system that hangs would look like a failure, and end a healthy job.
- `scancel` sends SIGTERM to every process at once, etcd included, so a flush had nothing to talk to. The
  services are now started again until the flush is done.
- A step does not end while one of its tasks is on a failed machine, so the script's last wait is bounded.
- Not foreseen: a second job on other machines never became healthy, because the recovered state listed
  the first job's nodes as down. The script drains them.
