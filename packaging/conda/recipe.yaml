# rattler-build build --recipe packaging/conda --channel conda-forge
package:
  name: upwell
  version: "0.8.0"

source:
  path: ../..

build:
  number: 0
  skip: not linux
  script:
    - export CMAKE_GENERATOR=Ninja
    - $PYTHON -m pip install . --no-deps --no-build-isolation -Cbuild-dir=build -Cinstall.components=python
    - cmake --install build --component library --prefix $PREFIX --strip
  python:
    entry_points:
      - upwell = upwell._command:main

requirements:
  build:
    - ${{ compiler('c') }}
    - ${{ compiler('cxx') }}
    - ${{ stdlib('c') }}
    - cmake
    - ninja
    - pkg-config
  host:
    - python
    - pip
    - nanobind
    - numpy
    - scikit-build-core
    # The libraries of dependencies.txt, in conda-forge's current versions.
    - aws-c-auth
    - aws-c-s3
    - blosc
    - cli11
    - libabseil
    - libboost-headers
    - libdeflate
    - fmt
    - libhwy
    - jemalloc
    - libnghttp2
    - libprotobuf
    - lz4-c
    - nlohmann_json
    - openssl >=3.5
    - pugixml
    - spdlog >=1.15
    - tomlplusplus
    - xxhash
    - zstd
    # Theirs, which Upwell also links.
    - aws-c-cal
    - aws-c-common
    - aws-c-http
    - aws-c-io
    - aws-c-sdkutils
    - aws-checksums
  run:
    - python
    - etcd >=3.4,<3.8
    - tomlplusplus
    - cftime
    - dask-core >=2025.5
    - h5py
    - netcdf4 >=1.7
    - numpy >=2
    - tqdm
    - xarray >=2025.1
    - zarr >=3.1.6
  run_exports:
    - ${{ pin_subpackage('upwell', upper_bound='x.x') }}

tests:
  - python:
      imports: [upwell]
      pip_check: true

about:
  summary: A distributed store for huge multi-dimensional arrays
