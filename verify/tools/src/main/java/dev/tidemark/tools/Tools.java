package dev.tidemark.tools;

import dev.tidemark.cli.MoreCommands;
import java.util.List;

/** Adds this module's commands to {@code tidemark}. */
public final class Tools implements MoreCommands {
  @Override
  public List<Class<?>> commands() {
    return List.of(
        DemoCommand.class,
        BenchCommand.class,
        ChaosCommand.class,
        SimulateCommand.class,
        ModelCommand.class,
        EngineCheckCommand.class,
        S3StandInCommand.class);
  }
}
