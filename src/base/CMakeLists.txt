find_package(absl REQUIRED GLOBAL)
find_package(Boost REQUIRED GLOBAL)
find_package(spdlog REQUIRED GLOBAL)
pkg_check_modules(fmt REQUIRED IMPORTED_TARGET GLOBAL fmt)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

# fmt comes before spdlog, because Debian's spdlog exports older copies of its functions.
upwell_layer(base LINKS absl::btree absl::cleanup absl::flat_hash_map absl::flat_hash_set
             absl::function_ref absl::inlined_vector absl::strings Boost::headers OpenSSL::Crypto PkgConfig::fmt spdlog::spdlog$<$<BOOL:${UPWELL_BUNDLE}>:_header_only>
             PkgConfig::xxhash)

if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  foreach(vectors avx2 avx512f)
    add_library(xxh3_${vectors} OBJECT xxh3.c)
    target_link_libraries(xxh3_${vectors} PRIVATE PkgConfig::xxhash)
    target_compile_options(xxh3_${vectors} PRIVATE -m${vectors} -DUPWELL_XXH3_NAME=xxh3_${vectors})
    target_sources(upwell_base PRIVATE $<TARGET_OBJECTS:xxh3_${vectors}>)
  endforeach()
endif()

# Debian's fmt has fmt::join in format.h, so a build there never shows that this header is missing.
if(fmt_VERSION VERSION_GREATER_EQUAL 11)
  target_compile_options(upwell_base PUBLIC "$<$<COMPILE_LANGUAGE:CXX>:--include=fmt/ranges.h>")
endif()
