find_package(CLI11 REQUIRED)

upwell_layer(cli USES recovery web local bench LINKS CLI11::CLI11)
set_source_files_properties(command.cpp PROPERTIES COMPILE_DEFINITIONS
                            UPWELL_VERSION="${PROJECT_VERSION}")

add_executable(upwell main.cpp)
target_link_libraries(upwell PRIVATE upwell_cli)
set_target_properties(upwell PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
install(TARGETS upwell COMPONENT command)
if(NOT UPWELL_SANITIZE) # Sanitizers bring their own allocator.
  pkg_check_modules(jemalloc REQUIRED IMPORTED_TARGET GLOBAL jemalloc)
  target_link_libraries(upwell_cli PUBLIC PkgConfig::jemalloc)
  set_source_files_properties(allocator.cpp PROPERTIES COMPILE_DEFINITIONS UPWELL_JEMALLOC)
else()
  set_source_files_properties(main.cpp PROPERTIES COMPILE_DEFINITIONS UPWELL_CHECKS_LEAKS)
endif()
