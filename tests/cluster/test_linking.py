"""How the command is linked. The install stage asks the same of the wheel's."""

import re
import subprocess
from pathlib import Path

from harness import BINARY

from upwell import _native

ALLOCATORS = {"malloc", "calloc", "realloc", "memalign", "posix_memalign", "aligned_alloc"}
ALLOCATORS |= {"valloc", "pvalloc"}


def symbols(file, which):
    listed = subprocess.check_output(["nm", "-D", "-j", f"--{which}-only", file], text=True)
    return {name.partition("@")[0] for name in listed.split()}


def libraries(stem=""):
    listed = subprocess.check_output(["ldd", BINARY], text=True)
    return re.findall(rf"^\s*lib{stem}\S* => (\S+)", listed, re.MULTILINE)


def test_all_cryptography_comes_from_one_openssl_whose_aes_uses_wide_vectors():
    linked_in = [] if "EVP_Digest" in symbols(BINARY, "undefined") else [BINARY]
    (crypto,) = linked_in + libraries("crypto")
    assert re.search(rb"OpenSSL 3\.[1-9]\d*\.\d+ \d", Path(crypto).read_bytes())


def test_all_tls_comes_from_that_openssl():
    is_shared = "EVP_Digest" in symbols(BINARY, "undefined")
    assert ("SSL_new" in symbols(BINARY, "undefined")) == is_shared
    assert len(libraries("ssl")) == is_shared
    assert not libraries("(?:gnutls|mbed|wolfssl|nss3|gcrypt|nettle)")


def test_the_python_module_shows_no_openssl_to_the_other_libraries_of_its_process():
    assert not {"EVP_Digest", "SSL_new"} & symbols(_native.__file__, "defined")


def test_jemalloc_has_every_allocator_whose_memory_it_is_given_to_free():
    (jemalloc,) = libraries("jemalloc")
    lacking = ALLOCATORS - symbols(jemalloc, "defined")
    # libstdc++ uses `aligned_alloc` only in operators that jemalloc replaces.
    for file in {BINARY, *libraries()} - {*libraries(r"stdc\+\+")}:
        assert not lacking & symbols(file, "undefined"), file
