//! The JSON form of a device's name.

use std::fmt;

use nexmoor_core::{Mesh, NodeId};
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use utoipa::openapi::RefOr;
use utoipa::openapi::schema::{Object, Schema, SchemaType, Type};

/// Integers above this magnitude lose digits in JSON readers that use `f64`.
const MAX_EXACT_INTEGER: u64 = (1 << 53) - 1;

/// A device's name. JSON holds a canonical integer such as `17` as a number, and any other name as a string.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct DeviceName(pub String);

impl DeviceName {
    /// Returns the name of `node`.
    pub fn from_node(mesh: &Mesh, node: NodeId) -> Self {
        Self(mesh.get_manifest().devices[node.to_index()].name.to_string())
    }

    /// Returns the names of `nodes`.
    pub fn from_nodes(mesh: &Mesh, nodes: &[NodeId]) -> Vec<Self> {
        nodes.iter().map(|node| Self::from_node(mesh, *node)).collect()
    }
}

impl AsRef<str> for DeviceName {
    fn as_ref(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for DeviceName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}

impl Serialize for DeviceName {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match self.0.parse::<i64>() {
            Ok(number) if number.unsigned_abs() <= MAX_EXACT_INTEGER && number.to_string() == self.0 => {
                serializer.serialize_i64(number)
            }
            _ => serializer.serialize_str(&self.0),
        }
    }
}

impl<'de> Deserialize<'de> for DeviceName {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        #[derive(Deserialize)]
        #[serde(untagged, expecting = "a device name, as an integer or a string")]
        enum Form {
            Integer(i64),
            Text(String),
        }
        Ok(Self(match Form::deserialize(deserializer)? {
            Form::Integer(number) => number.to_string(),
            Form::Text(text) => text,
        }))
    }
}

impl utoipa::ToSchema for DeviceName {}

impl utoipa::PartialSchema for DeviceName {
    fn schema() -> RefOr<Schema> {
        Object::builder().schema_type(SchemaType::from_iter([Type::Integer, Type::String])).into()
    }
}

#[cfg(test)]
mod tests {
    use super::DeviceName;

    #[test]
    fn only_canonical_integers_become_numbers() {
        let cases = [
            ("17", "17"),
            ("-3", "-3"),
            ("017", "\"017\""),
            ("V-0412", "\"V-0412\""),
            ("9007199254740993", "\"9007199254740993\""),
        ];
        for (name, expected) in cases {
            let name = DeviceName(name.into());
            assert_eq!(serde_json::to_string(&name).unwrap(), expected);
            assert_eq!(serde_json::from_str::<DeviceName>(expected).unwrap(), name);
        }
    }
}
