#!/bin/bash
# trial.sh UPX SEED [STORE] [SMALLER]
cd "$(dirname "$0")"; export PATH=${CHECKOUT:-$PWD/..}/.venv/bin:$PATH OPENBLAS_NUM_THREADS=1
mkdir -p /dev/shm/disk; W=/dev/shm/disk/run$$; export UPX=$1 UPTRACE=/dev/shm/disk/trace-$1-$2 SMALLER=${4:-1}
rm -rf $UPTRACE; mkdir -p $W $UPTRACE
python -c "
import dataclasses
from generators.sizes import SIZES
from workloads import generate
print(generate('forecast', dataclasses.replace(SIZES['real'], think_ms=80, tile=256//$SMALLER, lat=512//$SMALLER, lon=1024//$SMALLER, memory_mib=512//$SMALLER**2, archive_mib_s=400//$SMALLER**2, forecast_ms=45000), $2, 1.2), end='')" >$W/w.jsonl
unshare --net --mount --pid --fork --kill-child --mount-proc sh -c "ip link set lo up; python replay.py $W/w.jsonl --work $W --store=${3:-upwell-busy-disk}" >$UPTRACE/run 2>$UPTRACE/err || tail -5 $UPTRACE/err
cp $W/w.jsonl $UPTRACE/w; rm -rf $W; echo "UPX=$1 seed $2 $3"; python account.py $UPTRACE
