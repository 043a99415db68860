upwell_layer(bench USES api forecast grid placement LINKS nlohmann_json::nlohmann_json)
