# Builds the package's native module, and puts the `upwell` command beside it.

find_package(Python 3.11 REQUIRED COMPONENTS Interpreter Development.Module NumPy)
execute_process(
  COMMAND ${Python_EXECUTABLE} -m nanobind --cmake_dir
  OUTPUT_VARIABLE nanobind_ROOT OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
find_package(nanobind CONFIG REQUIRED)

file(GLOB sources CONFIGURE_DEPENDS native/*.cpp)
nanobind_add_module(upwell_python NB_SUPPRESS_WARNINGS NOMINSIZE NOSTRIP ${sources})
# Its files are compiled alone, or clang-tidy would take nanobind's flags for theirs.
set_target_properties(upwell_python PROPERTIES OUTPUT_NAME _native UNITY_BUILD OFF)
target_link_libraries(upwell_python PRIVATE upwell_api Python::NumPy)
# Other modules of the process bring their own copies of Asio and Protocol Buffers.
target_link_options(upwell_python PRIVATE LINKER:--exclude-libs,ALL)
add_dependencies(upwell_python upwell)

if(SKBUILD)
  install(TARGETS upwell_python LIBRARY DESTINATION . COMPONENT python)
  install(TARGETS upwell RUNTIME DESTINATION bin COMPONENT python)
  if(UPWELL_BUNDLE)
    install(DIRECTORY ${UPWELL_BUNDLE}/ DESTINATION . USE_SOURCE_PERMISSIONS COMPONENT python)
  endif()
else()
  # A checkout's package runs from its sources.
  set(package ${CMAKE_CURRENT_SOURCE_DIR}/upwell)
  set_target_properties(upwell_python PROPERTIES LIBRARY_OUTPUT_DIRECTORY ${package})
  add_custom_command(
    TARGET upwell_python POST_BUILD
    COMMAND ${Python_EXECUTABLE} -m nanobind.stubgen -q -i ${package} -m _native -O ${package}
    COMMAND ${CMAKE_COMMAND} -E make_directory ${package}/bin
    COMMAND ${CMAKE_COMMAND} -E create_symlink $<TARGET_FILE:upwell> ${package}/bin/upwell)
endif()
