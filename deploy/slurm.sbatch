#!/usr/bin/env bash
# Runs a command beside an Upwell cluster that spans the job's machines, then archives its data.
#
#   sbatch --nodes 8 deploy/slurm.sbatch /shared/run-42 srun --overlap --ntasks 512 ./model
#
# The first argument is a directory that every machine sees. It gets the archive, and each job's
# settings, credentials and logs. A later job on the same directory finds the arrays again, and
# takes the same credentials from clients.
#SBATCH --job-name=upwell
#SBATCH --nodes=4
#SBATCH --exclusive
#SBATCH --no-kill
#SBATCH --signal=B:TERM@180
set -euo pipefail

shared=$(realpath -m "$1")
lock=$shared/in-use # Points to the job whose machines may hold writes that the archive lacks.
job=$shared/job-$SLURM_JOB_ID.${SLURM_RESTART_COUNT:-0}
port=${UPWELL_PORT:-7400}
mapfile -t hosts < <(scontrol show hostnames "$SLURM_JOB_NODELIST")
((${#hosts[@]} >= 3)) || { echo "Upwell needs at least three machines" >&2 && exit 2; }
first_three=$(IFS=, && echo "${hosts[*]:0:3}")
head=$SLURMD_NODENAME # Runs this script.
[[ ${hosts[0]} == "$head" ]] && deputy=${hosts[1]} || deputy=${hosts[0]}
# A cancelled job has this many seconds. Half are for its command, and the rest for the flush.
kill_wait=$(scontrol show config | awk '$1 == "KillWait" { print $3 }')

# NFS may take a minute to show a new file, but shows new contents at once.
stopped() { grep -q archived "$job/stop"; }
# Until its nodes start, a job has no writes, and its etcd may lack the log.
unstarted() { grep -qs yes "$1/unstarted"; }

# await SECONDS COMMAND... returns once the command succeeds, or that time has passed.
await() {
  local end=$((SECONDS + $1))
  until "${@:2}" || ((SECONDS >= end)); do sleep 0.2; done
}

# Like a service manager, starts `upwell $1` again whenever it ends.
keep_running() {
  # A cancel's SIGTERM would have etcd's leader wait long to hand over to a machine that has failed.
  [[ $1 != etcd ]] || trap 'kill -KILL $! 2>/dev/null' TERM
  until stopped; do
    # A cancel restarts all members, which must not wait for one that has failed. No disk is a copy.
    [[ $1 != etcd ]] || upwell etcd --config "$job/upwell.toml" --trust-disk 2>/dev/null
    upwell "$1" --config "$job/upwell.toml" >>"$job/$1-$SLURMD_NODENAME.log" 2>&1 &
    until sleep 1 && { stopped || ! kill -0 $! 2>/dev/null; }; do :; done
  done
  # Nodes sign off while etcd is still there. An etcd that has lost its peers may never end by
  # itself, and would keep its ports from the next job.
  [[ $1 == etcd ]] || kill $! 2>/dev/null
  sleep 3
  kill -KILL $! 2>/dev/null
  wait
}

# A recovery suspends all users, since the archive may lack a revocation. After a flush it does not.
note_active_users() {
  local users
  [[ ! -e $shared/active-users ]] || return 0 # This job has not resumed them yet.
  users=$(timeout 10 upwell user ls --json) || return 0
  sed 's/{"name":"/\n/g' <<<"$users" |
    sed -n '/"suspended":true/d; s/","read":.*//p' >"$shared/active-users"
}

# The local disks go with the job, so the archive must have everything, even if the command fails.
# Whoever still writes is refused from here on. Slurm may end this without notice, so it warns first.
archive_and_stop() {
  if unstarted "$job"; then
    echo archived >"$job/stop"
    [[ $(readlink "$lock") != "$job" ]] || rm -f "$lock"
    return
  fi
  stopped || echo "Upwell is flushing. Unless it says that the flush has ended, the newest writes" \
    "are only on the disks of $(<"$job/machines"), and $lock stays." >&2
  until stopped || timeout 10 upwell close; do sleep 1; done
  [[ $(readlink "$lock") != "$job" ]] || stopped || note_active_users
  echo archived >"$job/stop"
  echo "Upwell's flush has ended, and the archive has every acknowledged write." >&2
  [[ $(readlink "$lock") != "$job" ]] || rm -f "$lock"
}

command_steps() {
  timeout 10 squeue --noheader --steps --job "$SLURM_JOB_ID" --format '%i %j' |
    awk '$1 ~ /\.[0-9]+$/ && $2 != "upwell-service" { print $1 }'
}

head_has_failed() {
  local left
  left=$(squeue --noheader --job "$SLURM_JOB_ID" --format %N) && [[ $left ]] &&
    left=$(scontrol show hostnames "$left") && ! grep -qxF "$head" <<<"$left"
}

# If the head fails, Slurm either sends SIGTERM or lets the job go on without its script. The deputy
# then ends the command, if need be, and archives in the head's place.
stand_by() {
  # A cancelled job sends SIGTERM too. The command then has its time, and the head flushes.
  trap 'trap "" TERM; await $((kill_wait / 2 + 1)) stopped; stopped || archive_and_stop; exit' TERM
  for ((second = 1; ; ++second)); do
    if stopped; then return; fi
    if ((second % 10 == 0)) && head_has_failed; then break; fi
    sleep 1
  done
  command_steps | xargs -r scancel
  archive_and_stop
  scancel "$SLURM_JOB_ID"
}

# Runs shell code on each of some machines. Without --no-kill here too, Slurm would end it on all of
# them when one fails. It outlasts SIGTERM, so that a cancelled job can still flush.
run_on() {
  local count
  count=$(scontrol show hostnames "$1" | wc -l)
  srun --job-name=upwell-service --overlap --no-kill --kill-on-bad-exit=0 --wait=0 --cpu-bind=none \
    --nodelist="$1" --nodes="$count" --ntasks="$count" --ntasks-per-node=1 \
    bash -c "trap : TERM; $(declare -p shared job lock head kill_wait && declare -f); $2"
}

nodes_that_are() {
  awk -v state="$1" '$1 ~ /^[0-9]+\*?$/ && $4 == state { print $1 + 0 }' <<<"$status"
}

# Points clients at the cluster of $job, whose first three machines are given.
use_cluster() {
  UPWELL_CLUSTER=$(printf "%s:$port," "$@")
  export UPWELL_CLUSTER=${UPWELL_CLUSTER%,} UPWELL_CREDENTIALS=$job/credentials/admin
}

# A step waits for ever for its task on a machine that has failed.
await_services() { for _ in {1..30}; do [[ -z $(jobs -pr) ]] || sleep 1; done; }

# Prints those of some machines that this job has too.
ours_among() { printf '%s\n' "$@" | grep -xFf <(printf '%s\n' "${hosts[@]}") | paste -sd,; }

refuse() {
  echo "$1 To go on without them, remove $lock." >&2
  exit 1
}

# Archives the writes of the job that left the link, from its disks. A job has its machines to
# itself, so one that had these has ended. Each write is on two, so one may be missing.
rescue() (
  job=$(readlink "$lock")
  machines=$(cat "$job/machines" 2>/dev/null) || true
  mapfile -t old < <(scontrol show hostnames "${machines:-unknown}")
  nodes=$(ours_among "${old[@]}") || true
  members=$(ours_among "${old[@]:0:3}") || true
  [[ $members && $(tr , '\n' <<<"$nodes" | wc -l) -ge $((${#old[@]} - 1)) ]] ||
    refuse "Another job uses $shared, or ended before its last writes were archived. If it has \
ended, submit this one with --nodelist=$machines, or all of those but one, to get them back."
  if unstarted "$job"; then archive_and_stop && exit; fi
  etcd_dir=$(sed -n 's/^etcd_dir = "\(.*\)"$/\1/p' "$job/upwell.toml")
  (($(run_on "$members" "[[ ! -d ${etcd_dir@Q} ]] || echo" | wc -l) >= 2)) ||
    refuse "An earlier job's last writes were not archived, and $etcd_dir is gone from its machines."
  use_cluster "${old[@]:0:3}"
  : >"$job/stop"
  run_on "$deputy" stand_by &
  run_on "$members" "keep_running etcd" &
  run_on "$nodes" "keep_running node" &
  await 600 upwell close
  upwell close || refuse "An earlier job's last writes cannot be archived."
  archive_and_stop 2>/dev/null
  echo "Upwell has archived the last writes of ${job##*/}." >&2
  await_services
)

mkdir -p "$shared"
[[ ! -L $lock ]] || rescue
ln -sT "$job" "$lock" || { echo "Another job uses $shared." >&2 && exit 1; }
trap '[[ $(readlink "$lock") != "$job" ]] || rm "$lock"' EXIT # Nothing has been written yet.
use_cluster "${hosts[@]:0:3}"
scratch=${UPWELL_SCRATCH:-/var/tmp}/upwell-${job##*/} # On each machine's own disk.
etcd=$(printf "%s:$((port + 1))," "${hosts[@]:0:3}")
keep=()
[[ ! -d $shared/credentials ]] || keep=(--keep-access "$shared/credentials")
upwell init "$job" --etcd "${etcd%,}" --archive "$shared/archive" --founders "${#hosts[@]}" \
  --dir "$scratch/node" --etcd-dir "$scratch/etcd" --listen "0.0.0.0:$port" \
  --memory "${UPWELL_MEMORY:-32GiB}" --disk "${UPWELL_DISK:-200GiB}" "${keep[@]}"
if ((${#keep[@]} == 0)); then
  cp -a "$job/credentials" "$job/lasting"
  rm -r "$job"/lasting/{node,etcd}
  mv -T "$job/lasting" "$shared/credentials"
fi
echo 'nodes_per_machine = "1"' >>"$job/upwell.toml" # etcd has the ports that more would take.
echo "flush_time = \"$((kill_wait * 1000 / 5 + 1))ms\"" >>"$job/upwell.toml"
# A cancel restarts all nodes, which must then not wait for machines that have failed.
echo "trust_log_through = $((2 ** 63 - 1))" >>"$job/upwell.toml"
echo yes >"$job/unstarted"
echo "$SLURM_JOB_NODELIST" >"$job/machines"
: >"$job/stop"
run_on "$deputy" stand_by &
run_on "$first_three" 'upwell etcd --config "$job/upwell.toml" --found'
run_on "$first_three" "keep_running etcd" &
[[ ! -d $shared/archive/recovery ]] || upwell recover --config "$job/upwell.toml"

# From here on the nodes may take writes. If they never form a cluster, the link stays.
trap 'trap "" TERM; if timeout 30 upwell close; then archive_and_stop; fi' EXIT
: >"$job/unstarted"
run_on "$SLURM_JOB_NODELIST" "keep_running node" &
deadline=$((SECONDS + 300))
# One report decides both. While the cluster forms, a second might show a node that was up as down.
status=
until (($(nodes_that_are up | wc -l) >= ${#hosts[@]} || SECONDS > deadline)); do
  sleep 1
  status=$(upwell status 2>/dev/null) || true
done
# The archive also remembers the machines of earlier jobs.
((SECONDS > deadline)) || nodes_that_are down | xargs -r -n 1 upwell drain
upwell status --wait 1min
if [[ -e $shared/active-users ]]; then
  mapfile -t users <"$shared/active-users"
  for user in "${users[@]}"; do upwell user resume "${user@E}" || true; done # @E undoes JSON's escapes.
  # Moved before the command starts, so that it can never undo what this job does.
  mv "$shared/active-users" "$job/resumed-users"
fi
echo "$UPWELL_CLUSTER" >"$shared/address"

command_has_ended() { ! kill -0 -- "-$command" 2>/dev/null; }
is_cancelled() { [[ $(timeout 2 squeue --noheader --job "$SLURM_JOB_ID" --format %T) != RUNNING ]]; }

# SIGTERM comes three minutes before the time limit, which would end the nodes too.
finish() {
  trap '' TERM
  # srun would answer SIGTERM by killing its tasks, so they get theirs from Slurm.
  ps -e -o pgid=,pid=,comm= | awk -v group="$command" '$1 == group && $3 != "srun" { print $2 }' |
    xargs -r kill 2>/dev/null || true
  is_cancelled || command_steps | xargs -r scancel --signal=TERM || true
  # A cancel may come while it waits, and then leaves less time.
  local end=$((SECONDS + 120))
  until command_has_ended || ((SECONDS >= end)) || is_cancelled; do sleep 1 || true; done
  ((SECONDS >= end)) || await $((kill_wait / 2)) command_has_ended
  archive_and_stop
  await_services
}
set -m # The command gets a process group, so that what it starts is ended with it.
"${@:2}" &
command=$!
set +m
trap finish EXIT
wait "$command"
