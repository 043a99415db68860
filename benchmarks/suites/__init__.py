"""Measurements that the scorecard does not cover. Each runs as `python -m suites.NAME`."""
