find_package(CLI11 REQUIRED)

add_executable(storage_bench main.cpp codec.cpp disk.cpp fill_archive.cpp index.cpp)
target_link_libraries(storage_bench upwell_host_services upwell_node CLI11::CLI11)
set_target_properties(storage_bench PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
if(NOT UPWELL_SANITIZE) # The node's allocator.
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET jemalloc)
  target_link_libraries(storage_bench PkgConfig::jemalloc)
endif()
