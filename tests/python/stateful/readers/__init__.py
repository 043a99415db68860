"""Compares every reader with one NumPy model, while a forecast changes at random.

A reader that was opened earlier must give the model's present cells, under the labels that it
shows. It must refuse if that cannot be done, and only then.
"""
