pkg_check_modules(blosc REQUIRED IMPORTED_TARGET GLOBAL blosc)
find_package(nlohmann_json REQUIRED GLOBAL)

upwell_layer(grid USES base LINKS PkgConfig::blosc nlohmann_json::nlohmann_json)
# A fused multiply and add rounds differently, and only some processors have one.
set_source_files_properties(partials.cpp PROPERTIES COMPILE_OPTIONS -ffp-contract=off)
