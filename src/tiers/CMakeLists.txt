upwell_layer(tiers USES log forecast runtime LINKS PkgConfig::blosc
             FOLDERS common memory journal disk_cache archive)
