upwell_layer(client USES rpc forecast placement FOLDERS cluster write catalog read labels ahead)
