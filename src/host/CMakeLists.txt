find_package(Threads REQUIRED)

# What only nodes need is in services/, so that clients link none of its libraries.
file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(upwell_host STATIC ${sources})
target_link_libraries(upwell_host PUBLIC upwell_wire upwell_runtime OpenSSL::SSL Threads::Threads)

add_subdirectory(services)
