upwell_layer(bench USES api forecast grid placement tiers LINKS nlohmann_json::nlohmann_json)
