"""Print this machine's counters ten times a second, as lines of JSON, for driver.phases.

Times are in seconds and sizes in bytes. All but `at` and `cores` count from the machine's start.
"""

import argparse
import json
import os
import time
from pathlib import Path

PERIOD_S = 0.1
TICKS_PER_S = os.sysconf("SC_CLK_TCK")
SECTOR_BYTES = 512


def rows(path: str | Path) -> list[list[str]]:
    return [line.split() for line in Path(path).read_text().splitlines()]


def processor() -> dict[str, float]:
    ticks = rows("/proc/stat")[0][1:9]
    user, nice, system, idle, on_disk, irq, softirq, stolen = (int(t) / TICKS_PER_S for t in ticks)
    kernel = system + irq + softirq
    return {"user": user + nice, "kernel": kernel, "idle": idle + on_disk, "stolen": stolen}


def network(device: str) -> dict[str, float]:
    counters = Path("/sys/class/net", device, "statistics")
    names, values = (row for row in rows("/proc/net/snmp") if row[0] == "Tcp:")
    return {
        "sent": int((counters / "tx_bytes").read_text()),
        "received": int((counters / "rx_bytes").read_text()),
        "resent_packets": int(values[names.index("RetransSegs")]),
    }


def disks() -> dict[str, float]:
    """`disk` is the time for which the busiest had a request."""
    real = [rows(device.parent / "stat")[0] for device in Path("/sys/block").glob("*/device")]
    return {
        "disk": max(int(row[9]) for row in real) / 1000,
        "disk_bytes": sum(int(row[2]) + int(row[6]) for row in real) * SECTOR_BYTES,
    }


def process(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / TICKS_PER_S


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("device", help="the network device that the cluster uses")
    parser.add_argument("seconds", type=float)
    parser.add_argument("--node", type=int, help="the id of `upwell node`, to count its time apart")
    args = parser.parse_args()
    for _ in range(round(args.seconds / PERIOD_S)):
        time.sleep(PERIOD_S - time.time() % PERIOD_S)
        sample = {"at": time.time(), "cores": os.cpu_count(), **processor()}
        sample |= {
            **network(args.device),
            **disks(),
            "node": process(args.node) if args.node else 0,
        }
        print(json.dumps(sample), flush=True)


if __name__ == "__main__":
    main()
