pkg_check_modules(source_codecs REQUIRED IMPORTED_TARGET GLOBAL libdeflate liblz4 libzstd)

upwell_layer(tiers USES log forecast runtime LINKS PkgConfig::blosc PkgConfig::source_codecs
             FOLDERS common memory journal disk_cache archive source)
