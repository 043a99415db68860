upwell_layer(client USES rpc forecast placement FOLDERS cluster write catalog read history labels ahead)
