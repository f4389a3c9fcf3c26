//! Generates sample values of any type from its `Deserialize` implementation, until they hold every variant of every enum.
//!
//! The samples depend only on the layout of the types, so a rename changes none of them.

use std::any::type_name;
use std::collections::BTreeMap;

use serde::de::value::{Error, U32Deserializer};
use serde::de::{
    DeserializeOwned, DeserializeSeed, Deserializer, EnumAccess, MapAccess, SeqAccess, VariantAccess, Visitor,
};

/// Below this depth, options and sequences are empty, which ends a recursive type.
const MAX_DEPTH: usize = 40;
const MAX_ATTEMPT_COUNT: usize = 1_000_000;

#[derive(Default)]
struct Generator {
    /// How often each variant has been chosen, by the enum's full type name.
    choice_counts: BTreeMap<&'static str, Vec<usize>>,
    /// The variants of the current value that no earlier one has.
    new_variants: Vec<String>,
    /// Counts the numbers of the current value, so that neighboring fields differ.
    number_count: u8,
    depth: usize,
}

/// Returns values of `T`, each with the variants that it is the first to hold.
pub fn generate_samples<T: DeserializeOwned>() -> Vec<(String, T)> {
    let (mut generator, mut samples) = (Generator::default(), Vec::new());
    for _ in 0..MAX_ATTEMPT_COUNT {
        generator.number_count = 0;
        let value =
            T::deserialize(&mut generator).unwrap_or_else(|error| panic!("{}: {error}", type_name::<T>()));
        let variants = std::mem::take(&mut generator.new_variants);
        if samples.is_empty() || !variants.is_empty() {
            samples.push((variants.join(" "), value));
        }
        if generator.choice_counts.values().flatten().all(|count| *count > 0) {
            return samples;
        }
    }
    panic!("some variants are unreachable: {:?}", generator.choice_counts)
}

impl Generator {
    fn generate_number(&mut self) -> u8 {
        self.number_count = self.number_count % 100 + 1;
        self.number_count
    }

    fn get_length(&self) -> usize {
        usize::from(self.depth < MAX_DEPTH)
    }

    fn visit_elements<'de, V: Visitor<'de>>(&mut self, count: usize, visitor: V) -> Result<V::Value, Error> {
        self.depth += 1;
        let result = visitor.visit_seq(Elements(self, count));
        self.depth -= 1;
        result
    }
}

/// Each width has its own range, which makes the length of its encoding differ.
macro_rules! generate_numbers {
    ($($method:ident, $visit:ident, $type:ty, $base:expr;)*) => {$(
        fn $method<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
            visitor.$visit(self.generate_number() as $type + $base)
        }
    )*};
}

impl<'de> Deserializer<'de> for &mut Generator {
    type Error = Error;

    generate_numbers! {
        deserialize_u8, visit_u8, u8, 0;
        deserialize_u16, visit_u16, u16, 1 << 7;
        deserialize_u64, visit_u64, u64, 1 << 28;
        deserialize_i8, visit_i8, i8, 0;
        deserialize_i16, visit_i16, i16, 1 << 7;
        deserialize_i32, visit_i32, i32, 1 << 14;
        deserialize_i64, visit_i64, i64, 1 << 28;
        deserialize_f32, visit_f32, f32, 0.5;
        deserialize_f64, visit_f64, f64, 0.25;
    }

    serde::forward_to_deserialize_any! { char identifier ignored_any }

    fn deserialize_any<V: Visitor<'de>>(self, _: V) -> Result<V::Value, Error> {
        Err(serde::de::Error::custom("the wire format cannot hold a self-describing value"))
    }

    fn is_human_readable(&self) -> bool {
        false
    }

    /// An odd one would be an invalid `NodeSet`.
    fn deserialize_u32<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_u32(2 * u32::from(self.generate_number()) + (1 << 14))
    }

    fn deserialize_bool<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bool(self.generate_number() % 2 == 1)
    }

    fn deserialize_str<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_str(&format!("text{}", self.generate_number()))
    }

    fn deserialize_string<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_str(visitor)
    }

    fn deserialize_bytes<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_bytes(&[self.generate_number()])
    }

    fn deserialize_byte_buf<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.deserialize_bytes(visitor)
    }

    fn deserialize_option<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        if self.get_length() > 0 { visitor.visit_some(self) } else { visitor.visit_none() }
    }

    fn deserialize_unit<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_unit_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_unit()
    }

    fn deserialize_newtype_struct<V: Visitor<'de>>(self, _: &str, visitor: V) -> Result<V::Value, Error> {
        visitor.visit_newtype_struct(self)
    }

    fn deserialize_seq<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        self.visit_elements(self.get_length(), visitor)
    }

    fn deserialize_tuple<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.visit_elements(length, visitor)
    }

    fn deserialize_tuple_struct<V: Visitor<'de>>(
        self,
        name: &str,
        length: usize,
        visitor: V,
    ) -> Result<V::Value, Error> {
        // Its first number counts its elements, and 65 stands for one of each kind.
        if name == "Signatures" {
            self.number_count = 64;
        }
        self.visit_elements(length, visitor)
    }

    fn deserialize_struct<V: Visitor<'de>>(
        self,
        _: &str,
        fields: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        self.visit_elements(fields.len(), visitor)
    }

    fn deserialize_map<V: Visitor<'de>>(self, visitor: V) -> Result<V::Value, Error> {
        let length = self.get_length();
        visitor.visit_map(Elements(self, length))
    }

    fn deserialize_enum<V: Visitor<'de>>(
        self,
        name: &str,
        variants: &[&str],
        visitor: V,
    ) -> Result<V::Value, Error> {
        let counts = self.choice_counts.entry(type_name::<V::Value>()).or_insert(vec![0; variants.len()]);
        let index = counts.iter().sum::<usize>() % variants.len();
        counts[index] += 1;
        if counts[index] == 1 {
            self.new_variants.push(format!("{name}::{}", variants[index]));
        }
        visitor.visit_enum(Variant(self, index as u32))
    }
}

/// The generator, and the number of remaining elements.
struct Elements<'a>(&'a mut Generator, usize);

impl<'de> SeqAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_element_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        let Some(remaining_count) = self.1.checked_sub(1) else { return Ok(None) };
        self.1 = remaining_count;
        seed.deserialize(&mut *self.0).map(Some)
    }
}

impl<'de> MapAccess<'de> for Elements<'_> {
    type Error = Error;

    fn next_key_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<Option<T::Value>, Error> {
        self.next_element_seed(seed)
    }

    fn next_value_seed<T: DeserializeSeed<'de>>(&mut self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(&mut *self.0)
    }
}

/// The generator, and the index of the chosen variant.
struct Variant<'a>(&'a mut Generator, u32);

impl<'de> EnumAccess<'de> for Variant<'_> {
    type Error = Error;
    type Variant = Self;

    fn variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<(T::Value, Self), Error> {
        Ok((seed.deserialize(U32Deserializer::<Error>::new(self.1))?, self))
    }
}

impl<'de> VariantAccess<'de> for Variant<'_> {
    type Error = Error;

    fn unit_variant(self) -> Result<(), Error> {
        Ok(())
    }

    fn newtype_variant_seed<T: DeserializeSeed<'de>>(self, seed: T) -> Result<T::Value, Error> {
        seed.deserialize(self.0)
    }

    fn tuple_variant<V: Visitor<'de>>(self, length: usize, visitor: V) -> Result<V::Value, Error> {
        self.0.visit_elements(length, visitor)
    }

    fn struct_variant<V: Visitor<'de>>(self, fields: &[&str], visitor: V) -> Result<V::Value, Error> {
        self.0.visit_elements(fields.len(), visitor)
    }
}
