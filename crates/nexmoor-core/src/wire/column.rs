//! A compact encoding of similar integers: their minimum, and each offset from it in as few bits as the largest needs.

use alloc::vec::Vec;

use serde::de::DeserializeOwned;

use crate::crypto::encode_value;

fn take_value<T: DeserializeOwned>(bytes: &mut &[u8]) -> Option<T> {
    let value;
    (value, *bytes) = postcard::take_from_bytes(bytes).ok()?;
    Some(value)
}

/// Appends `integers` to `bytes`. A column of zeros has only zero bytes.
pub fn encode_integers(integers: &[u64], bytes: &mut Vec<u8>) {
    let minimum = integers.iter().copied().min().unwrap_or(0);
    let width =
        u64::BITS - integers.iter().fold(0, |bits, integer| bits | (integer - minimum)).leading_zeros();
    bytes.extend(encode_value(&(minimum, width)));
    let bits: Vec<u8> = integers
        .iter()
        .flat_map(|integer| (0..width).map(move |shift| ((integer - minimum) >> shift & 1) as u8))
        .collect();
    bytes.extend(bits.chunks(8).map(|bits| bits.iter().rfold(0, |byte, bit| byte << 1 | bit)));
}

/// Removes a column of `count` integers from the front of `bytes`.
pub fn decode_integers(count: usize, bytes: &mut &[u8]) -> Option<Vec<u64>> {
    let (minimum, width) = take_value::<(u64, usize)>(bytes).filter(|(_, width)| *width <= 64)?;
    let packed = bytes.split_off(..(count * width).div_ceil(8))?;
    let get_bit = |position: usize| u64::from(packed[position / 8] >> (position % 8) & 1);
    let get_offset =
        |index| (0..width).rfold(0, |offset, shift| offset << 1 | get_bit(index * width + shift));
    (0..count).map(|index| minimum.checked_add(get_offset(index))).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn refuses_truncated_and_overflowing_columns() {
        assert_eq!(decode_integers(3, &mut &[0, 8, 1, 2][..]), None);
        assert_eq!(decode_integers(1, &mut &[0, 65, 0, 0, 0, 0, 0, 0, 0, 0, 0][..]), None);
        assert_eq!(decode_integers(1, &mut &encode_value(&(u64::MAX, 1u8, 1u8))[..]), None);
    }
}
