#!/usr/bin/env bash
# Runs a command beside an Upwell cluster that spans the job's machines, then archives its data.
#
#   sbatch --nodes 8 deploy/slurm.sbatch /shared/run-42 srun --overlap --ntasks 512 ./model
#
# The first argument is a directory that every machine sees. It gets the archive, and each job's
# settings, credentials and logs. A later job on the same directory finds the arrays again.
#SBATCH --job-name=upwell
#SBATCH --nodes=4
#SBATCH --exclusive
#SBATCH --signal=B:TERM@180
set -euo pipefail

shared=$(realpath -m "$1")
job=$shared/job-$SLURM_JOB_ID
scratch=${UPWELL_SCRATCH:-/var/tmp}/upwell-$SLURM_JOB_ID # On each machine's own disk.
port=${UPWELL_PORT:-7400}
mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
((${#hosts[@]} >= 3)) || { echo "Upwell needs at least three machines" >&2 && exit 2; }

mkdir -p "$shared"
mkdir "$shared/in-use" || { echo "If no job is using $shared, remove in-use" >&2 && exit 1; }

etcd=$(printf "%s:$((port + 1))," "${hosts[@]:0:3}")
upwell init "$job" --etcd "${etcd%,}" --archive "$shared/archive" --founders "${#hosts[@]}" \
  --dir "$scratch/node" --etcd-dir "$scratch/etcd" --listen "0.0.0.0:$port" \
  --memory "${UPWELL_MEMORY:-32GiB}" --disk "${UPWELL_DISK:-200GiB}"

config=(--config "$job/upwell.toml")
first_three=$(IFS=, && echo "${hosts[*]:0:3}")
on_each=(srun --overlap --ntasks-per-node=1 --cpu-bind=none --kill-on-bad-exit=0)
on_three=("${on_each[@]}" --nodes=3 --ntasks=3 --nodelist="$first_three")
on_all=("${on_each[@]}" --ntasks="${#hosts[@]}")

"${on_three[@]}" upwell etcd "${config[@]}" --found
"${on_three[@]}" --output="$job/etcd-%N.log" upwell etcd "${config[@]}" &
[[ ! -d $shared/archive/recovery ]] || upwell recover "${config[@]}"
"${on_all[@]}" --output="$job/node-%N.log" upwell node "${config[@]}" &

UPWELL_CLUSTER=$(printf "%s:$port," "${hosts[@]:0:3}")
export UPWELL_CLUSTER=${UPWELL_CLUSTER%,} UPWELL_CREDENTIALS=$job/credentials/admin
upwell status --wait 5min

# The local disks go with the job, so the archive must have everything, even if the command fails.
# The signal ends the command three minutes before the time limit, which would end the nodes too.
finish() {
  kill "$command" 2>/dev/null && wait "$command" || true
  upwell flush && kill $(jobs -p) && wait && rmdir "$shared/in-use"
}
"${@:2}" &
command=$!
trap finish EXIT
wait "$command"
