add_executable(upwell_paths main.cpp echo.cpp)
target_link_libraries(upwell_paths upwell_api)
set_target_properties(upwell_paths PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

add_executable(upwell_bare_tls bare_tls.cpp)
target_link_libraries(upwell_bare_tls upwell_host)
set_target_properties(upwell_bare_tls PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})
