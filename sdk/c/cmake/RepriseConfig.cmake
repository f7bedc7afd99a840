# Gives `find_package(Reprise)` the target Reprise::Client, for C99 or C++17.

if(NOT TARGET Reprise::Client)
    get_filename_component(_reprise_root "${CMAKE_CURRENT_LIST_DIR}/../../.." ABSOLUTE)
    add_library(Reprise::Client SHARED IMPORTED)
    set_target_properties(Reprise::Client PROPERTIES
        IMPORTED_LOCATION "${_reprise_root}/lib/libreprise_c.so"
        IMPORTED_SONAME libreprise_c.so
        INTERFACE_INCLUDE_DIRECTORIES "${_reprise_root}/include")
    if(CMAKE_CXX_COMPILER_LOADED)
        set_property(TARGET Reprise::Client PROPERTY INTERFACE_COMPILE_FEATURES cxx_std_17)
    endif()
    unset(_reprise_root)
endif()
