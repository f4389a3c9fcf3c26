//! Measures the cost of each cryptographic primitive as a multiple of one Ed25519 verification.

use std::hint::black_box;
use std::time::Instant;

use nexmoor_core::crypto::{AggregationSecret, Digest, SigningKey, SoftwareVerifier, Verifier, sign_digest};
use snow::params::{CipherChoice, DHChoice};
use snow::resolvers::{CryptoResolver, DefaultResolver};

/// The size of a typical hashed value.
const MESSAGE_BYTES: usize = 200;

/// Returns the seconds for one call, in the fastest of several batches.
fn measure_time<T>(mut operation: impl FnMut() -> T) -> f64 {
    let measure_batch = |_| {
        let start = Instant::now();
        (0..10).for_each(|_| drop(black_box(operation())));
        start.elapsed().as_secs_f64() / 10.0
    };
    (0..1000).map(measure_batch).fold(f64::INFINITY, f64::min)
}

fn main() {
    let (key, digest, message) = (SigningKey::from_bytes(&[1; 32]), Digest([2; 20]), [3; MESSAGE_BYTES]);
    let (public_key, signature) = (key.verifying_key().to_bytes(), sign_digest(&key, digest));
    let mut exchange = DefaultResolver.resolve_dh(&DHChoice::Curve25519).expect("the feature is on");
    let cipher = DefaultResolver.resolve_cipher(&CipherChoice::ChaChaPoly).expect("the feature is on");
    exchange.set(&[4; 32]);
    let (mut output, byte_count) = ([0; 2000], MESSAGE_BYTES as f64);
    let verification_s = measure_time(|| SoftwareVerifier.verify_signature(&public_key, digest, &signature));
    let [short_frame_s, long_frame_s] =
        [&[0; 20][..], &[0; 1020]].map(|frame| measure_time(|| cipher.encrypt(1, &[], frame, &mut output)));
    let secret = AggregationSecret::derive(&[5; 32], &public_key);
    let (bls_keys, share) = ([secret.to_public_key(); 11], secret.sign_digest(digest));
    let sum = (1..11).fold(share, |sum, _| sum.add_signature(&share).expect("both are points"));
    let [single_s, eleven_s] = [(&bls_keys[..1], share), (&bls_keys[..], sum)]
        .map(|(keys, sum)| measure_time(|| assert!(SoftwareVerifier.verify_aggregate(keys, digest, &sum))));
    let decompression_s = (eleven_s - single_s) / 10.0;
    for (name, time_s) in [
        ("Ed25519 verification", verification_s),
        ("Ed25519 signature", measure_time(|| sign_digest(&key, black_box(digest)))),
        ("BLS verification", single_s - decompression_s),
        ("BLS key decompression", decompression_s),
        ("BLS signature", measure_time(|| secret.sign_digest(black_box(digest)))),
        ("BLS addition", measure_time(|| sum.add_signature(black_box(&share)))),
        ("X25519 key agreement", measure_time(|| exchange.dh(black_box(&public_key), &mut output))),
        ("X25519 public key", measure_time(|| exchange.set(black_box(&[4; 32])))),
        ("ChaCha20-Poly1305 frame", short_frame_s),
        ("ChaCha20-Poly1305 byte", (long_frame_s - short_frame_s) / 1e3),
        ("BLAKE3 byte", measure_time(|| Digest::compute("", black_box(&message[..]))) / byte_count),
    ] {
        println!("{name:24} {:10.1} ns {:10.3e}", time_s * 1e9, time_s / verification_s);
    }
}
