upwell_layer(api USES client host)
