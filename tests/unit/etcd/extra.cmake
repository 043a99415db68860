target_sources(etcd_test PRIVATE unit/host/etcd_cluster.cpp unit/host/support.cpp)
