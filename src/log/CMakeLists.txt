pkg_check_modules(blosc REQUIRED IMPORTED_TARGET GLOBAL blosc)

upwell_layer(log USES grid LINKS PkgConfig::blosc)
