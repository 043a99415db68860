upwell_layer(wire USES placement)
