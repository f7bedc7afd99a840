// A connection to a world that lasts as long as a component.

import type { Client, Options, RepriseError } from "@reprise/client";
import { useEffect, useInsertionEffect, useRef, useState } from "react";
import { SignIn } from "./sign-in.js";

export interface Connection<World> {
  /** It is missing until a node has welcomed the client, and stays the same through failovers. */
  readonly world: World | undefined;
  /** It is false while the client is looking for a node. */
  readonly isConnected: boolean;
  /** Why the client could not connect, or has stopped for good. */
  readonly error: RepriseError | undefined;
}

const CONNECTING: Connection<never> = { world: undefined, isConnected: false, error: undefined };

/** Connects while the component is mounted, and again whenever the options' values or their player change. */
export function useWorld<World extends Client>(
  Kind: (new (options: Options) => World) & Pick<typeof Client, "connect">,
  options: Options,
): Connection<World> {
  const [playerChanges, setPlayerChanges] = useState(0);
  const key = JSON.stringify([options, playerChanges, options.predict !== undefined]);
  const currentSignIn = useRef<SignIn>(undefined);
  const isNextMinted = useRef(false);
  const [latest, setLatest] = useState<{ key: string; connection: Connection<World> }>();

  // The key stands for the options, which are usually a new object at each render.
  useEffect(() => {
    let isWanted = true;
    let world: World | undefined;
    const signIn = new SignIn(options, isNextMinted.current, (isMinted) => {
      isNextMinted.current = isMinted;
      setPlayerChanges((count) => count + 1);
    });
    [currentSignIn.current, isNextMinted.current] = [signIn, false];
    let connection: Connection<World> = CONNECTING;
    let isHidden = false;
    const show = (isConnected: boolean, error?: RepriseError): void => {
      connection = { world, isConnected, error };
      if (isWanted)
        setLatest({ key, connection: isHidden ? { ...CONNECTING, error } : connection });
    };
    const hide = (isInDoubt: boolean): void => {
      if (isHidden === isInDoubt) return;
      isHidden = isInDoubt;
      show(connection.isConnected, connection.error);
    };
    const connect = async (): Promise<void> => {
      if (!isWanted) return;
      // A world that admits guests would never ask for the player's token.
      const token = options.token || (await (playerChanges > 0 ? signIn.insist() : signIn.begin()));
      if (!isWanted) return;
      world = await Kind.connect<World>({ ...options, token, refreshToken: signIn.refresh });
      if (!isWanted) return world.close();
      signIn.guard(world, hide);
      world.onConnected(() => show(true));
      world.onDisconnected(() => show(false));
      world.onClosed((reason) => show(false, reason));
      show(true);
    };
    // Strict mode undoes its first effect at once. Waiting keeps that from bringing a second guest.
    Promise.resolve()
      .then(connect)
      .catch((error: RepriseError) => show(false, error));
    return () => {
      isWanted = false;
      void signIn.leave(() => world?.close());
      setLatest(undefined);
    };
  }, [Kind, key]);
  // An insertion effect comes before those of the page's children, which may call reducers.
  const { refreshToken } = options;
  useInsertionEffect(() => currentSignIn.current?.follow(refreshToken), [refreshToken]);
  useEffect(() => void currentSignIn.current?.check(), [refreshToken]);

  return latest?.key === key ? latest.connection : CONNECTING;
}
