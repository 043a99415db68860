# Defines one library for each folder of src/.

find_package(PkgConfig REQUIRED)
find_package(Protobuf CONFIG QUIET) # Only its own file knows that newer versions need Abseil.
if(NOT Protobuf_FOUND)
  find_package(Protobuf MODULE REQUIRED)
endif()

# upwell_layer(NAME [USES layer...] [LINKS library...] [FOLDERS folder...]) builds the current
# folder's .cpp and .proto files, except main.cpp, into upwell_NAME. Each of FOLDERS may include only
# those before it, which .ci/check_layers.py checks.
function(upwell_layer name)
  cmake_parse_arguments(PARSE_ARGV 1 arg "" "" "USES;LINKS;FOLDERS")
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cpp)
  list(FILTER sources EXCLUDE REGEX "/main\\.cpp$")
  file(GLOB_RECURSE protos CONFIGURE_DEPENDS RELATIVE ${PROJECT_SOURCE_DIR}/src *.proto)
  set(generated ${PROJECT_BINARY_DIR}/generated)
  file(MAKE_DIRECTORY ${generated})
  foreach(proto IN LISTS protos)
    string(REGEX REPLACE "\\.proto$" ".pb" stem ${generated}/${proto})
    add_custom_command(
      OUTPUT ${stem}.cc ${stem}.h
      COMMAND protobuf::protoc -I ${PROJECT_SOURCE_DIR}/src --cpp_out=${generated} ${proto}
      DEPENDS ${PROJECT_SOURCE_DIR}/src/${proto})
    list(APPEND sources ${stem}.cc)
  endforeach()
  if(NOT sources)
    add_library(upwell_${name} INTERFACE)
    set(scope INTERFACE)
  else()
    add_library(upwell_${name} STATIC ${sources})
    set(scope PUBLIC)
  endif()
  list(TRANSFORM arg_USES PREPEND upwell_)
  target_link_libraries(upwell_${name} ${scope} ${arg_USES} ${arg_LINKS})
  target_include_directories(upwell_${name} ${scope} ${PROJECT_SOURCE_DIR}/src ${PROJECT_SOURCE_DIR}/include)
  target_include_directories(upwell_${name} SYSTEM ${scope} ${generated})
  if(protos)
    target_link_libraries(upwell_${name} PUBLIC protobuf::libprotobuf-lite)
  endif()
endfunction()
