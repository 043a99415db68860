# Finds OpenSSL, and makes sure that Debian 12 links one whose AES uses wide vectors.
#
# Its own 3.0 takes over three times as long for each byte. Later libraries of 3.x suit the headers
# of 3.0. They are linked statically, since a Python process may have loaded the system's already.
# Sanitizers need no speed, and so keep testing 3.0. See journal/wire-cost.md.

find_package(OpenSSL 3 REQUIRED GLOBAL)

set(bookworm "")
if(EXISTS /etc/os-release)
  file(STRINGS /etc/os-release bookworm REGEX "^VERSION_CODENAME=bookworm$")
endif()
if(bookworm AND OPENSSL_VERSION VERSION_LESS 3.1 AND NOT UPWELL_SANITIZE)
  execute_process(COMMAND ${PROJECT_SOURCE_DIR}/packaging/build_openssl.sh
                  OUTPUT_VARIABLE built OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
  set(OPENSSL_CRYPTO_LIBRARY ${built}/libcrypto.a)
  set_target_properties(OpenSSL::Crypto PROPERTIES IMPORTED_LOCATION ${OPENSSL_CRYPTO_LIBRARY})
  set_target_properties(OpenSSL::SSL PROPERTIES IMPORTED_LOCATION ${built}/libssl.a)
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS ${built}/complete)
endif()
