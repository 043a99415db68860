upwell_layer(node USES rpc tiers placement
             FOLDERS common replica archive member committer write image read
                     handoff writeback operator)
