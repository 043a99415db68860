# conda-forge's own pinning would give these.
c_compiler: [clang]
c_compiler_version: ["19"]
cxx_compiler: [clangxx]
cxx_compiler_version: ["19"]
c_stdlib: [sysroot]
c_stdlib_version: ["2.28"]
python: ["3.13"]
