find_package(tomlplusplus REQUIRED GLOBAL)

upwell_layer(config USES os node host_services LINKS tomlplusplus::tomlplusplus)
