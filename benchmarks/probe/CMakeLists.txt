add_executable(host_probe EXCLUDE_FROM_ALL main.cpp services.cpp transport.cpp)
target_link_libraries(host_probe upwell_host_services upwell_rpc)
