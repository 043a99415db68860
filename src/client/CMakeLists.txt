upwell_layer(client USES rpc forecast placement)
