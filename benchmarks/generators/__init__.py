"""Makes workload files. workloads.py is their command."""
