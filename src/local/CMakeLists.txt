upwell_layer(local USES etcd)
