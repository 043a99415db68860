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
if(UPWELL_SANITIZE)
  target_compile_definitions(upwell_sim PRIVATE UPWELL_SANITIZED)
endif()
add_test(
  NAME Simulation.ReachesEveryTierAndEveryBackgroundJob
  COMMAND upwell_sim 0 1000 --reach
          "write: ok"
          "write: unavailable"
          "write: outcome unknown"
          "write: quota exceeded"
          "append: shape changed"
          "read: dropped"
          "snapshot read: ok"
          "stream: ok"
          "revocations"
          "fault: other shards in use"
          "failures together: 2"
          "recovery: ok"
          "backup: ok"
          "restores of a backup"
          "take-overs"
          "stops for an old log"
          "lost chunks, by cause 1"
          "lost chunks, by cause 2"
          "node: reads_ready"
          "node: reads_disk"
          "node: reads_archive"
          "node: barrier_reads"
          "node: notary_reads"
          "read: already there"
          "node: helped_reads"
          "node: prefetch_bytes"
          "node: disk_cache_evictions"
          "node: damaged_blocks"
          "archive objects removed"
          "runs with a trimmed log")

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
