upwell_layer(recovery USES node client)
