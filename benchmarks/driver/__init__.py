"""Replays a workload file against Upwell or a peer. replay.py is its command."""
