pkg_check_modules(blosc REQUIRED IMPORTED_TARGET GLOBAL blosc)
pkg_check_modules(hwy REQUIRED IMPORTED_TARGET GLOBAL libhwy)
find_package(nlohmann_json REQUIRED GLOBAL)

upwell_layer(grid USES base LINKS PkgConfig::blosc PkgConfig::hwy nlohmann_json::nlohmann_json)
# A fused multiply and add rounds differently, and only some processors have one.
set_source_files_properties(partials.cpp PROPERTIES COMPILE_OPTIONS -ffp-contract=off)
# This file includes itself. GCC's vectorizer has miscompiled the vectors that Highway emulates.
set_source_files_properties(bundles.cpp PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON
                            COMPILE_OPTIONS $<$<CXX_COMPILER_ID:GNU>:-fno-tree-vectorize>)
