upwell_layer(etcd USES report)
