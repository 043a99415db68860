# AWS's libraries would choose the system's libcrypto.a, beside the one that all else links.
set(crypto_LIBRARY ${OPENSSL_CRYPTO_LIBRARY})
find_package(aws-c-s3 QUIET GLOBAL)
if(NOT aws-c-s3_FOUND)
  string(REGEX MATCH thread aws_sanitizer "${UPWELL_SANITIZE}")
  execute_process(COMMAND ${PROJECT_SOURCE_DIR}/packaging/build_aws.sh ${aws_sanitizer}
                  OUTPUT_VARIABLE aws_prefix OUTPUT_STRIP_TRAILING_WHITESPACE COMMAND_ERROR_IS_FATAL ANY)
  list(APPEND CMAKE_PREFIX_PATH ${aws_prefix})
  find_package(aws-c-s3 REQUIRED GLOBAL)
endif()
find_package(pugixml REQUIRED GLOBAL)
pkg_check_modules(nghttp2 REQUIRED IMPORTED_TARGET GLOBAL libnghttp2)

upwell_layer(host_services USES host
             LINKS absl::strings absl::time AWS::aws-c-s3 pugixml::pugixml PkgConfig::nghttp2)
