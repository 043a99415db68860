file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_executable(scenarios_test ${sources})
target_link_libraries(scenarios_test upwell_sim_cluster GTest::gmock GTest::gtest_main)
gtest_discover_tests(scenarios_test DISCOVERY_MODE PRE_TEST)

# Once more with the default settings, but for the stories that count on cells being held early.
set(about_leases
    FalseDeath.Costs* Holders.AHelpersCopyIsChecked* Holders.AHelperTellsAGuess*
    Holders.AFollowerMayFetch* LargeCluster.ARelayThatHangs* ReadAhead* Crash.AnOverwriteDoes
    SecondClock.* StoppedMachine.* OneMachine.* Sweep* LongChunks.TheirNextStep*)
list(JOIN about_leases : about_leases)
gtest_discover_tests(scenarios_test DISCOVERY_MODE PRE_TEST TEST_PREFIX WithoutLeases.
                     TEST_FILTER "-${about_leases}" PROPERTIES ENVIRONMENT UPWELL_NO_LEASES=1)

if(UPWELL_SABOTAGE)
  add_test(NAME Sabotage.scenarios COMMAND scenarios_test --gtest_filter=Sabotage.*)
  set_tests_properties(Sabotage.scenarios PROPERTIES LABELS sabotage)
  # These stories must pass, and must fail with the deliberate bug.
  function(must_catch bug stories)
    set(run "$<TARGET_FILE:scenarios_test> '--gtest_filter=${stories}'")
    add_test(NAME Sabotage.${bug} COMMAND sh -c "${run} && ! UPWELL_BUG=${bug} ${run}")
    set_tests_properties(Sabotage.${bug} PROPERTIES LABELS sabotage)
  endfunction()
  must_catch(bear-with-slow-committer "SlowCommitter.*")
  must_catch(complain-lightly "Complaints.*")
  must_catch(confirm-by-old-pulse "Copy.ThatIsFresh*")
  must_catch(copy-before-applied "OneChunk.AMemberThatLags*")
  must_catch(fill-deleted-chunk "SpoiledSources.*")
  must_catch(helper-skips-old-commits "OneChunk.AHelperKnows*")
  must_catch(ignore-bookmark "OldLog.IsNoticedThoughThePowerFailed*")
  must_catch(ignore-lease-expiry "OneChunkUnderALongLease.*")
  must_catch(ignore-source-checksum "SpoiledSources.*")
  must_catch(ignore-source-pin "SpoiledSources.*")
  must_catch(layout-at-any-version "OneChunk.AReadAtAVersion*")
  must_catch(leave-before-lease-ends "OneChunkUnderALongLease.*")
  must_catch(read-freed-version "OneChunk.AVersionThatTheArchiveHasFreed*")
  must_catch(relay-skips-barrier "OneChunkBehindARelay.*")
  must_catch(take-over-from-lone-machine "StoppedMachine.ThatIsAlone*")
  must_catch(trust-returning-node "SickNode.*SlowProcessorAndIsTheCommitter")
  must_catch(trust-the-path "*Swap.MakesReadsAndFlushesWait*")
  must_catch(two-copies-on-one-machine "Machines.WithOneOfTwoDown*")
  must_catch(vouch-despite-intent "OneChunk.AnOwnerDoesNotVouch*")
  must_catch(wait-for-expelled "Silence.ARank*")
  # So that one target builds all that the label runs.
  add_dependencies(upwell_sim scenarios_test)
endif()
