"""The measurements that run.py runs. Each also runs alone, as `python -m suites.NAME`."""
