# Compiles neighbouring files together, so that their headers and templates are compiled once.

set(UPWELL_UNITY_FILES 8) # More would save little, and make each edit wait longer.

# Groups the C++ files of each target in and below `directory`. A group never spans two folders, so
# a new file regroups only its own, and a private name need only be unique in its folder.
function(upwell_group_sources directory)
  get_property(targets DIRECTORY ${directory} PROPERTY BUILDSYSTEM_TARGETS)
  foreach(target IN LISTS targets)
    get_target_property(sources ${target} SOURCES)
    list(FILTER sources INCLUDE REGEX "^${PROJECT_SOURCE_DIR}/.*\\.cpp$")
    list(FILTER sources EXCLUDE REGEX "^${PROJECT_BINARY_DIR}/|/(main|release|node)\\.cpp$")
    set_target_properties(${target} PROPERTIES UNITY_BUILD_MODE GROUP)
    foreach(source IN LISTS sources)
      cmake_path(GET source PARENT_PATH folder)
      cmake_path(GET folder FILENAME name)
      set(neighbours ${sources})
      list(FILTER neighbours INCLUDE REGEX "^${folder}/[^/]*$")
      list(LENGTH neighbours count)
      list(FIND neighbours ${source} place)
      math(EXPR group "${place} * ((${count} - 1) / ${UPWELL_UNITY_FILES} + 1) / ${count}")
      set_source_files_properties(${source} TARGET_DIRECTORY ${target}
                                  PROPERTIES UNITY_GROUP ${name}_${group})
    endforeach()
  endforeach()
  get_property(children DIRECTORY ${directory} PROPERTY SUBDIRECTORIES)
  foreach(child IN LISTS children)
    upwell_group_sources(${child})
  endforeach()
endfunction()
