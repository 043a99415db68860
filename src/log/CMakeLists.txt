upwell_layer(log USES grid)
