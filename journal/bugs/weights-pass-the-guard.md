# Weights from an open dataset passed its guard

A tester, which was a model, opened a grid's dataset, and then stored its latitudes and areas in the other order. `sst.reduce("mean", weights=grid.area)` gave 3, where every version gives 1.

The weights were matched by the dataset's old labels, but the nodes read their new cells. Only `ds.upwell.mean` asked the dataset's guard afterwards. `Array.reduce` asks it too, and so raises `Dropped`.
If the labels have merely been written again, it repeats the reduction, and after three tries it reads the weights as any variable is read.

`test_weights_of_an_open_dataset_keep_to_its_labels` failed before the fix. It costs one more round trip for such weights, which was not timed.
