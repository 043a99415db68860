upwell_layer(node USES client tiers placement
             FOLDERS common replica access archive member committer write image read
                     handoff writeback source repair layout standby operator)
