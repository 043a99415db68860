"""What the machine can do with no Upwell in the way, in bytes a second."""

import json
import socket
import subprocess
import tempfile
from pathlib import Path

BARE_TLS = Path(__file__).resolve().parents[2] / "build" / "upwell_bare_tls"


def _free_port() -> int:
    with socket.create_server(("127.0.0.1", 0)) as server:
        return int(server.getsockname()[1])


def _start(command: str) -> subprocess.Popen[str]:
    return subprocess.Popen(command.split(), stdout=subprocess.PIPE, text=True)


def network(streams: int) -> float:
    """iperf3 over loopback, with a process at each end of each stream."""
    ports = [_free_port() for _ in range(streams)]
    servers = [_start(f"iperf3 -s -1 -B 127.0.0.1 -p {port} --forceflush") for port in ports]
    for server in servers:
        assert server.stdout is not None
        next(line for line in server.stdout if "listening" in line)
    clients = [_start(f"iperf3 -c 127.0.0.1 -p {port} -t 2 -J") for port in ports]
    reports = [json.loads(client.communicate()[0]) for client in clients]
    for server in servers:
        server.communicate()
    return float(sum(report["end"]["sum_received"]["bits_per_second"] for report in reports) / 8)


def bare_tls(streams: int, confined: str = "", cores: int = 0) -> float:
    """OpenSSL over loopback. `confined`, "send" or "receive", names the ends that get `cores`."""
    with tempfile.TemporaryDirectory() as scratch:
        files = [f"{scratch}/certificate", f"{scratch}/key"]
        make = "openssl req -x509 -newkey ed25519 -nodes -subj /CN=limit -out {} -keyout {}"
        subprocess.run(make.format(*files).split(), check=True, capture_output=True)
        ends = [confined, str(cores)] if confined else []
        return float(subprocess.check_output([BARE_TLS, *files, str(streams), "2", *ends]))


def synced_writes(directory: Path, jobs: int, total_bytes: int) -> float:
    """fio's direct writes of 4 MiB to new files, each followed by a sync."""
    flags = "--name=limit --rw=write --bs=4M --direct=1 --fdatasync=1 --unlink=1 --group_reporting"
    sizes = [f"--numjobs={jobs}", f"--size={total_bytes // jobs}"]
    command = ["fio", *flags.split(), *sizes, "--output-format=json"]
    report = json.loads(subprocess.check_output(command, cwd=directory))
    return float(report["jobs"][0]["write"]["bw_bytes"])
