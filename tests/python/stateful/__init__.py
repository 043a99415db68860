"""Tests two sentences on long sequences of operations.

1. Every cell that can be read is under the labels with which it was written.
2. Nothing goes away unless a command said that it would.

Ordinary work must also succeed. Anything doubtful may be refused, if that changes nothing.

An operation tells `World.attempt` what its call promises. The world then looks at everything, and
`checks` compares that with the last look. So the model does not know where a step is put, or how.
"""
