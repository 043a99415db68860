upwell_layer(node USES rpc tiers placement
             FOLDERS common replica access lease archive member committer write image read
                     handoff writeback repair operator)
