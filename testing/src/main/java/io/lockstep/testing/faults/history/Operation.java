package io.lockstep.testing.faults.history;

import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;

/** One line of a history. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "type")
@JsonSubTypes({@JsonSubTypes.Type(Write.class), @JsonSubTypes.Type(Read.class), @JsonSubTypes.Type(AdminStatement.class)
})
public sealed interface Operation permits Write, Read, AdminStatement {
    Call call();
}
