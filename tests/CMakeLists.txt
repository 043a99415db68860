find_package(GTest REQUIRED)
include(GoogleTest)

add_subdirectory(sim)
add_subdirectory(scenarios)

# The command as the next release, for the test of a rolling upgrade.
add_executable(upwell_next ${PROJECT_SOURCE_DIR}/src/cli/main.cpp sim/cluster/next_release.cpp)
target_link_libraries(upwell_next upwell_cli)
set_target_properties(upwell_next PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR})

# One program for each folder of unit/, which mirrors src/. Each may use the simulated runtime.
foreach(layer IN LISTS UPWELL_LAYERS)
  file(GLOB sources CONFIGURE_DEPENDS unit/${layer}/*.cpp)
  if(sources)
    add_executable(${layer}_test ${sources})
    target_link_libraries(${layer}_test upwell_${layer} upwell_sim_runtime
                          GTest::gmock GTest::gtest_main)
    gtest_discover_tests(${layer}_test DISCOVERY_MODE PRE_TEST)
    include(unit/${layer}/extra.cmake OPTIONAL)
  endif()
endforeach()

# The log with no cluster around it, for long runs of the model of declared datasets.
add_executable(log_driver python/stateful/declared/log_driver.cpp)
target_include_directories(log_driver PRIVATE .)
target_link_libraries(log_driver upwell_api upwell_node GTest::gtest nlohmann_json::nlohmann_json)
