find_package(nlohmann_json REQUIRED GLOBAL)

upwell_layer(report USES config api LINKS nlohmann_json::nlohmann_json)
