//! The one rule by which caps, suspensions, exports and the dashboard decide that two names mean the same group.

use std::collections::HashMap;

use crate::files::normalize_label;

/// Returns a key that is equal for names which differ only in letter case, spacing or typography.
pub fn build_group_key(name: &str) -> String {
    // Upper case first, so that ß equals SS and ς equals σ.
    normalize_label(&name.to_uppercase().to_lowercase())
}

/// Gives each group one spelling: the first that it sees.
#[derive(Debug, Default)]
pub struct GroupNames(HashMap<String, String>);

impl GroupNames {
    /// Returns the spelling of the group that `name` belongs to.
    pub fn unify_name(&mut self, name: &str) -> &str {
        self.0.entry(build_group_key(name)).or_insert_with(|| name.into())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn case_spacing_and_typography_do_not_matter_but_accents_do() {
        for (first, second) in
            [("Peña Alta", " pen\u{303}a\u{a0} ALTA"), ("O’Brien", "o'brien"), ("Großhof", "GROSSHOF")]
        {
            assert_eq!(build_group_key(first), build_group_key(second));
        }
        assert_ne!(build_group_key("Peña Alta"), build_group_key("Pena Alta"));
    }
}
