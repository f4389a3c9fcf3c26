//! Edits a message as a generic tree of values, so that no field of a present or future message is missed.

use ciborium::Value as Tree;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::random::Generator;

/// The length of a signature. Lists of this length, and those of a digest's, are edited as a whole.
const OPAQUE_LENGTHS: [usize; 2] = [20, 64];

/// Returns `value` after `edit`, or `None` if the edited tree no longer has the type.
fn edit_tree<T: Serialize + DeserializeOwned>(value: &T, edit: impl FnOnce(&mut Tree)) -> Option<T> {
    let mut tree = Tree::serialized(value).ok()?;
    edit(&mut tree);
    tree.deserialized().ok()
}

/// Calls `visit` for `tree` and everything in it, each with the name of the field that holds it.
fn visit_tree(tree: &mut Tree, field: &str, visit: &mut dyn FnMut(&str, &mut Tree)) {
    match tree {
        Tree::Array(elements) if OPAQUE_LENGTHS.contains(&elements.len()) && elements[0].is_integer() => {}
        Tree::Array(elements) => elements.iter_mut().for_each(|element| visit_tree(element, "", visit)),
        Tree::Map(entries) => {
            entries.iter_mut().for_each(|(key, value)| visit_tree(value, key.as_text().unwrap_or(""), visit));
        }
        _ => {}
    }
    visit(field, tree);
}

/// Replaces every real in `value`. A payload's bytes may encode reals too, so their last byte is changed.
pub(super) fn alter_reals<T: Serialize + DeserializeOwned>(value: &mut T, mut alter: impl FnMut(f64) -> f64) {
    let mut visit = |field: &str, tree: &mut Tree| match tree {
        Tree::Float(real) => *real = alter(*real),
        // A record encodes short decimals as integers.
        Tree::Map(entries) if entries.iter().any(|(key, _)| key.as_text() == Some("presence")) => {
            if let Ok(mut record) = tree.deserialized::<nexmoor_core::wire::Record>() {
                let values =
                    record.input.iter_mut().flat_map(|input| input.reading.values.iter_mut().flatten());
                values.for_each(|value| *value = alter(*value));
                *tree = Tree::serialized(&record).unwrap_or(Tree::Null);
            }
        }
        Tree::Array(bytes) if field == "bytes" => {
            if let Some(Tree::Integer(byte)) = bytes.last_mut() {
                *byte = (u8::try_from(*byte).unwrap_or(0) ^ (alter(1.0).to_bits() % 63 + 1) as u8).into();
            }
        }
        _ => {}
    };
    if let Some(altered) = edit_tree(value, |tree| visit_tree(tree, "", &mut visit)) {
        *value = altered;
    }
}

/// Replaces the integer in every field called `name`.
pub(super) fn set_integer_fields<T: Serialize + DeserializeOwned>(value: &mut T, name: &str, integer: u64) {
    let mut visit = |field: &str, tree: &mut Tree| {
        if field == name && tree.is_integer() {
            *tree = integer.into();
        }
    };
    if let Some(altered) = edit_tree(value, |tree| visit_tree(tree, "", &mut visit)) {
        *value = altered;
    }
}

/// Returns `value` with one to three random edits that keep its type: boundary numbers, and lists that are
/// emptied, shortened, reordered or made long. `boundary` is a limit worth probing, such as the device count.
pub fn mutate_value<T: Serialize + DeserializeOwned>(
    value: &T,
    boundary: u64,
    generator: &mut Generator,
) -> Option<T> {
    let mut mutate = |tree: &mut Tree| {
        for _ in 0..generator.random_range(1..=3) {
            let mut node_count = 0;
            visit_tree(tree, "", &mut |_, node| node_count += i32::from(!node.is_map()));
            let mut countdown = generator.random_range(0..node_count.max(1));
            visit_tree(tree, "", &mut |_, node| {
                countdown -= i32::from(!node.is_map());
                if countdown == -1 && !node.is_map() {
                    mutate_node(node, boundary, generator);
                }
            });
        }
    };
    (0..8).find_map(|_| edit_tree(value, &mut mutate))
}

fn mutate_node(node: &mut Tree, boundary: u64, generator: &mut Generator) {
    match node {
        _ if generator.random_ratio(1, 20) => *node = Tree::Null,
        Tree::Bool(flag) => *flag = !*flag,
        Tree::Integer(integer) => {
            let value = u64::try_from(*integer).unwrap_or(0);
            let candidates = [
                0,
                value.wrapping_sub(1),
                value.wrapping_add(1),
                value.wrapping_add(2),
                generator.random_range(0..=boundary),
                boundary,
                u8::MAX.into(),
                u16::MAX.into(),
                u32::MAX.into(),
                u64::MAX - 1,
                u64::MAX,
            ];
            *integer = candidates.choose(generator).copied().unwrap_or(0).into();
        }
        Tree::Float(real) => {
            let candidates = [
                0.0,
                -*real,
                *real * 1.001,
                f64::MIN_POSITIVE,
                1e300,
                f64::MAX,
                f64::MIN,
                f64::INFINITY,
                f64::NAN,
            ];
            *real = candidates.choose(generator).copied().unwrap_or(0.0);
        }
        Tree::Text(text) => *text = "\u{e9}".repeat(generator.random_range(0..300)),
        Tree::Array(elements) => {
            let filler = [Tree::from(boundary / 2), Tree::Float(0.5)].choose(generator).cloned();
            let element = elements.choose(generator).cloned().or(filler).unwrap_or(Tree::Null);
            let added_count = *[1, 1, 60, 500].choose(generator).unwrap_or(&1);
            match generator.random_range(0..5) {
                0 => elements.clear(),
                1 => drop(elements.pop()),
                2 => elements.reverse(),
                _ => elements.resize(elements.len() + added_count, element),
            }
        }
        _ => {}
    }
}
