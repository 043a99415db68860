"""Tests the rules of declared datasets, which are in docs/cycles.md, on sequences of calls.

Unlike the model of cells, this one predicts everything: whether a call is refused, and afterwards
every name, length, window, published step and dropped step. Its calls are cheap, so that it can
run very many sequences. `rules` says what follows from the declarations, `model` what each call
does, and `settling` what the log adds to it. `moves` draws the calls, `on_cluster` or `bare_log`
makes them, and `world` compares.
"""
