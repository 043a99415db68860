upwell_layer(os USES host LINKS absl::strings)
