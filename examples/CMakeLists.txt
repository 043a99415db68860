# Builds the examples against an installed Upwell:
#   cmake -S examples -B /tmp/examples -DCMAKE_PREFIX_PATH=PREFIX && cmake --build /tmp/examples
cmake_minimum_required(VERSION 3.20)
project(UpwellExamples LANGUAGES C CXX Fortran)

find_package(Upwell 0.2 REQUIRED)
find_package(MPI REQUIRED COMPONENTS Fortran)

add_executable(tile c/tile.c)
target_link_libraries(tile Upwell::upwell)

add_executable(sweep cpp/sweep.cpp)
target_link_libraries(sweep Upwell::upwell)

add_executable(model ocean_model/model.f90 ${Upwell_MPI_FORTRAN_SOURCE})
target_link_libraries(model Upwell::fortran MPI::MPI_Fortran)
