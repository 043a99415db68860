find_package(absl REQUIRED GLOBAL)
find_package(Boost REQUIRED GLOBAL)
find_package(OpenSSL 3 REQUIRED GLOBAL)
find_package(spdlog REQUIRED GLOBAL)
pkg_check_modules(fmt REQUIRED IMPORTED_TARGET GLOBAL fmt)
pkg_check_modules(xxhash REQUIRED IMPORTED_TARGET GLOBAL libxxhash)

# fmt comes before spdlog, because Debian's spdlog exports older copies of its functions.
upwell_layer(base LINKS absl::btree absl::cleanup absl::flat_hash_map absl::flat_hash_set
             absl::inlined_vector Boost::headers OpenSSL::Crypto PkgConfig::fmt spdlog::spdlog$<$<BOOL:${UPWELL_BUNDLE}>:_header_only>
             PkgConfig::xxhash)
