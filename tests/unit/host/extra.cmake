target_link_libraries(host_test upwell_host_services upwell_os upwell_rpc upwell_tiers)
target_link_options(host_test PRIVATE LINKER:--wrap=pread,--wrap=fsync)
