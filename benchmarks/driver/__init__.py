"""The programs that play a benchmark's clients: replay.py's, and those for many machines."""
