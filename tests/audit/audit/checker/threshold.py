"""Verifies the threshold BLS signatures that seed deferred draws."""

from py_arkworks_bls12381 import GT, G1Point, G2Point

NAMESPACE = b"meterchain/ticket-signature/v1"
CIPHERSUITE = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_"


def hash_message(message: bytes) -> G1Point:
    return G1Point.hash_to_curve(bytes([len(NAMESPACE)]) + NAMESPACE + message, CIPHERSUITE)


def verify_signature(public_key: bytes, message: bytes, signature: bytes) -> bool:
    try:
        key_point = G2Point.from_compressed_bytes(public_key)
        signature_point = G1Point.from_compressed_bytes(signature)
    except ValueError:
        return False
    return GT.pairing_check([signature_point, -hash_message(message)], [G2Point(), key_point])
