file(GLOB runtime_sources CONFIGURE_DEPENDS runtime/*.cpp)
add_library(upwell_sim_runtime STATIC ${runtime_sources})
target_include_directories(upwell_sim_runtime PUBLIC ${PROJECT_SOURCE_DIR}/tests)
target_link_libraries(upwell_sim_runtime PUBLIC upwell_runtime)

file(GLOB cluster_sources CONFIGURE_DEPENDS cluster/*.cpp history/*.cpp)
add_library(upwell_sim_cluster STATIC ${cluster_sources})
target_link_libraries(upwell_sim_cluster PUBLIC upwell_sim_runtime upwell_recovery upwell_client)

find_package(CLI11 REQUIRED)
add_executable(upwell_sim main.cpp)
target_link_libraries(upwell_sim upwell_sim_cluster CLI11::CLI11)

file(GLOB selftest_sources CONFIGURE_DEPENDS selftest/*.cpp)
add_executable(sim_test ${selftest_sources})
target_link_libraries(sim_test upwell_sim_cluster GTest::gmock GTest::gtest_main)
gtest_discover_tests(sim_test DISCOVERY_MODE PRE_TEST)

# Each deliberate bug must make some seed break a promise that it keeps without the bug. Only
# bugs that at least one seed in thirty catches belong here. See also ../scenarios/CMakeLists.txt.
if(UPWELL_SABOTAGE)
  foreach(
    bug IN
    ITEMS acknowledge-one-copy
          cache-overtaken-image
          collective-lacks-a-rank
          commit-first-ticket-only
          cover-overwritten-steps
          forget-decided-ids
          forget-snapshots
          ignore-marks
          keep-written-steps-covered
          overwrite-without-note
          release-before-archived
          reuse-tickets
          revoke-without-note
          serve-revoked-user
          serve-stale-cache
          skip-asking
          skip-barrier
          skip-missing-piece
          skip-second-round
          skip-sync
          trust-old-cover
          unknown-as-unavailable)
    add_test(NAME Sabotage.${bug} COMMAND upwell_sim 0 5000 --catch ${bug})
    set_tests_properties(Sabotage.${bug} PROPERTIES LABELS sabotage)
  endforeach()
endif()
