# The libraries that programs outside this tree link, and the files by which they find them.

include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

option(UPWELL_FORTRAN "Build the Fortran module" ${UPWELL_TESTS})

set(exports ${CMAKE_CURRENT_LIST_DIR}/InstallExports.map)
add_library(upwell_shared SHARED $<TARGET_OBJECTS:upwell_api>)
set_target_properties(upwell_shared PROPERTIES
  OUTPUT_NAME upwell EXPORT_NAME upwell LINKER_LANGUAGE CXX LINK_DEPENDS ${exports}
  VERSION ${PROJECT_VERSION} SOVERSION ${PROJECT_VERSION_MAJOR}.${PROJECT_VERSION_MINOR})
target_link_libraries(upwell_shared PRIVATE upwell_api)
target_link_options(upwell_shared PRIVATE
  LINKER:--version-script=${exports} LINKER:--as-needed
  LINKER:-z,nodelete)  # Its threads and fork handlers outlive a dlclose.
target_include_directories(upwell_shared INTERFACE $<INSTALL_INTERFACE:${CMAKE_INSTALL_INCLUDEDIR}>)
# Under conda, a system compiler must find the newer libstdc++ that lies beside the library.
target_link_directories(upwell_shared INTERFACE $<INSTALL_INTERFACE:${CMAKE_INSTALL_LIBDIR}>)
target_compile_features(upwell_shared INTERFACE cxx_std_20)
if(SKBUILD) # A wheel holds no symbolic links, so a linker script stands in for one.
  get_target_property(soversion upwell_shared SOVERSION)
  set_target_properties(upwell_shared PROPERTIES VERSION ${soversion})
  file(WRITE ${PROJECT_BINARY_DIR}/namelink/libupwell.so "INPUT(libupwell.so.${soversion})\n")
  install(FILES ${PROJECT_BINARY_DIR}/namelink/libupwell.so TYPE LIB COMPONENT library)
  set(namelink NAMELINK_SKIP)
endif()
install(TARGETS upwell_shared EXPORT Upwell LIBRARY COMPONENT library ${namelink})
install(DIRECTORY include/upwell TYPE INCLUDE COMPONENT library)

# Module files suit only the compiler that made them, so the source goes along. These are in the
# order in which they compile.
set(fortran_sources upwell_c.f90 upwell.F90)
set(fortran_directory ${CMAKE_INSTALL_DATADIR}/upwell/fortran)
install(DIRECTORY fortran/ DESTINATION ${fortran_directory} COMPONENT library)
install(DIRECTORY deploy DESTINATION ${CMAKE_INSTALL_DATADIR}/upwell COMPONENT library)

# pkg-config finds the prefix from the file's own place, so the installed tree can be moved.
function(upwell_pkg_config name libs cflags)
  file(RELATIVE_PATH to_prefix ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_PREFIX})
  list(TRANSFORM fortran_sources PREPEND "\${prefix}/${fortran_directory}/")
  list(JOIN fortran_sources " " fortran_sources)
  configure_file(${CMAKE_CURRENT_FUNCTION_LIST_DIR}/Install.pc.in ${name}.pc @ONLY)
  install(FILES ${PROJECT_BINARY_DIR}/${name}.pc
          DESTINATION ${CMAKE_INSTALL_LIBDIR}/pkgconfig COMPONENT library)
endfunction()
upwell_pkg_config(upwell -lupwell "-I\${includedir}")

if(UPWELL_FORTRAN)
  # The C++ linker's flags would fail CMake's test of the Fortran compiler, which links nothing here.
  set(cxx_linker_flags "${CMAKE_EXE_LINKER_FLAGS}")
  set(CMAKE_EXE_LINKER_FLAGS "")
  enable_language(Fortran)
  set(CMAKE_EXE_LINKER_FLAGS "${cxx_linker_flags}")
  set(modules ${CMAKE_INSTALL_INCLUDEDIR}/upwell/fortran)
  list(TRANSFORM fortran_sources PREPEND fortran/ OUTPUT_VARIABLE sources)
  add_library(upwell_fortran STATIC ${sources})
  set_target_properties(upwell_fortran PROPERTIES
    EXPORT_NAME fortran Fortran_MODULE_DIRECTORY ${PROJECT_BINARY_DIR}/fortran)
  target_link_libraries(upwell_fortran INTERFACE upwell_shared)
  target_include_directories(upwell_fortran INTERFACE $<INSTALL_INTERFACE:${modules}>)
  install(TARGETS upwell_fortran EXPORT Upwell COMPONENT library)
  install(DIRECTORY ${PROJECT_BINARY_DIR}/fortran/ DESTINATION ${modules} COMPONENT library)
  upwell_pkg_config(upwell-fortran "-lupwell_fortran -lupwell" "-I\${includedir}/upwell/fortran")
endif()

set(package ${CMAKE_INSTALL_LIBDIR}/cmake/Upwell)
install(EXPORT Upwell NAMESPACE Upwell:: FILE UpwellTargets.cmake
        DESTINATION ${package} COMPONENT library)
configure_package_config_file(${CMAKE_CURRENT_LIST_DIR}/InstallConfig.cmake.in UpwellConfig.cmake
                              INSTALL_DESTINATION ${package} PATH_VARS fortran_directory)
write_basic_package_version_file(UpwellConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(FILES ${PROJECT_BINARY_DIR}/UpwellConfig.cmake ${PROJECT_BINARY_DIR}/UpwellConfigVersion.cmake
        DESTINATION ${package} COMPONENT library)
