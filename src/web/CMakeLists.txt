foreach(kind html css js)
  file(READ page.${kind} page_${kind})
  set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS page.${kind})
endforeach()
configure_file(assets.h.in ${PROJECT_BINARY_DIR}/generated/web/assets.h @ONLY)

upwell_layer(web USES report)
